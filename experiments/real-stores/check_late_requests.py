"""Shows what a store does with requests whose last byte arrives after their signature expired.

Reads LISTGUARD_STORE_ENDPOINT (plain HTTP), AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
"""

import base64
import hashlib
import os
import socket
import time
from urllib.parse import urlsplit

import boto3
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

endpoint = os.environ["LISTGUARD_STORE_ENDPOINT"]
credentials = Credentials(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
s3 = boto3.client(
    "s3", endpoint_url=endpoint, region_name="us-east-1",
    aws_access_key_id=credentials.access_key, aws_secret_access_key=credentials.secret_key,
)
bucket = f"late-{int(time.time())}"


def send_late(method, path, body=b"", action=lambda: None):
    """Runs action after the expiry and before the last byte. Returns the response's status line."""
    digest = base64.b64encode(hashlib.md5(body).digest()).decode()
    request = AWSRequest(method, f"{endpoint}/{bucket}{path}", headers={"content-md5": digest})
    S3SigV4QueryAuth(credentials, "s3", "us-east-1", expires=3).add_auth(request)
    url = urlsplit(request.url)
    message = (
        f"{method} {url.path}?{url.query} HTTP/1.1\r\nhost: {url.netloc}\r\n"
        f"content-md5: {digest}\r\ncontent-length: {len(body)}\r\n\r\n"
    ).encode() + body
    with socket.create_connection((url.hostname, url.port)) as connection:
        connection.sendall(message[:-1])
        time.sleep(8)
        action()
        connection.sendall(message[-1:])
        status = connection.recv(4096).split(b"\r\n")[0].decode()
        time.sleep(1)
    return status


def report_result(name, status, key):
    print(f"{name}: {status}; the key {'exists' if s3.list_objects_v2(Bucket=bucket, Prefix=key)['KeyCount'] else 'is absent'}")


def complete_late(key, abort):
    upload = dict(Bucket=bucket, Key=key, UploadId=s3.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"])
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"x")["ETag"]
    body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    action = (lambda: s3.abort_multipart_upload(**upload)) if abort else (lambda: None)
    return send_late("POST", f"/{key}?uploadId={upload['UploadId']}", body.encode(), action)


s3.create_bucket(Bucket=bucket)
for object_key in ("single", "batch"):
    s3.put_object(Bucket=bucket, Key=object_key, Body=b"x")
report_result("DELETE", send_late("DELETE", "/single"), "single")
report_result("DeleteObjects", send_late("POST", "?delete", b"<Delete><Object><Key>batch</Key></Object></Delete>"), "batch")
report_result("completion", complete_late("open", abort=False), "open")
report_result("completion after an abort", complete_late("aborted", abort=True), "aborted")
