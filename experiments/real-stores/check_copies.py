"""Renames objects with every attribute that a real store accepts, and compares the copies.

Usage: check_copies.py LISTGUARD DIRECTORY BASE_PORT
Reads LISTGUARD_STORE_ENDPOINT, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Creates a new bucket,
runs a one-node cluster in DIRECTORY, and exits with 1 if an object changed. KMS cases use "test-key".
If OBJECT_LOCK is set, the bucket has object lock and therefore versions.
"""

import datetime
import hashlib
import os
import subprocess
import sys
import time

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

listguard, directory, base_port = sys.argv[1:]
endpoint = os.environ["LISTGUARD_STORE_ENDPOINT"]
access_key, secret_key = os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
bucket = f"copies-{int(time.time())}"
s3 = boto3.client(
    "s3", endpoint_url=endpoint, region_name="us-east-1", aws_access_key_id=access_key,
    aws_secret_access_key=secret_key, config=Config(request_checksum_calculation="when_required"),
)
FUTURE = datetime.datetime(2030, 1, 1, tzinfo=datetime.timezone.utc)
PART = os.urandom(5 << 20)
CASES = {
    "plain": {},
    "content": dict(
        ContentType="text/csv", CacheControl="max-age=1,  public", ContentEncoding="gzip", Expires=FUTURE,
        ContentDisposition='attachment; filename="é.csv"', ContentLanguage="de",
        Metadata={"mtime": "1", "word": "=?UTF-8?Q?caf=C3=A9?="},
    ),
    "tags": dict(Tagging="a=b%20c&d=&e=f%2Bg"),
    "class": dict(StorageClass="REDUCED_REDUNDANCY"),
    "sse": dict(ServerSideEncryption="AES256"),
    "kms": dict(ServerSideEncryption="aws:kms", SSEKMSKeyId="test-key", SSEKMSEncryptionContext="eyJhIjoiYiJ9"),
    "acl": dict(ACL="public-read"),
    "lock": dict(ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate=FUTURE, ObjectLockLegalHoldStatus="ON"),
    "full-metadata": dict(Metadata={"a": "x" * 2030}),
}
COMPARED_PREFIXES = (
    "cache-", "content-", "expires", "x-amz-meta-", "x-amz-server-", "x-amz-storage-", "x-amz-object-lock-",
)


def put_object(key, parts, attributes):
    if len(parts) == 1:
        s3.put_object(Bucket=bucket, Key=key, Body=parts[0], **attributes)
        return
    upload = dict(Bucket=bucket, Key=key)
    upload["UploadId"] = s3.create_multipart_upload(**upload, **attributes)["UploadId"]
    uploaded = [
        dict(PartNumber=number, ETag=s3.upload_part(**upload, PartNumber=number, Body=part)["ETag"])
        for number, part in enumerate(parts, 1)
    ]
    s3.complete_multipart_upload(**upload, MultipartUpload=dict(Parts=uploaded))


def describe_object(key):
    try:
        response = s3.get_object(Bucket=bucket, Key=key)
    except s3.exceptions.NoSuchKey:
        return None
    headers = response["ResponseMetadata"]["HTTPHeaders"]
    found = {name: value for name, value in headers.items() if name.startswith(COMPARED_PREFIXES)}
    found.pop("x-amz-meta-listguard-claim", None)
    found["sha256"] = hashlib.sha256(response["Body"].read()).hexdigest()
    found["tags"] = sorted(map(str, s3.get_object_tagging(Bucket=bucket, Key=key).get("TagSet", [])))
    found["grants"] = sorted(map(str, s3.get_object_acl(Bucket=bucket, Key=key)["Grants"]))
    return found


def run_command(*arguments):
    script = 'source "$0/cluster.env" && exec "$@"'
    result = subprocess.run(["bash", "-c", script, directory, listguard, *arguments], capture_output=True, text=True)
    print(*arguments, "->", result.returncode, (result.stdout + result.stderr)[-900:] if result.returncode else "")


try:
    s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket="OBJECT_LOCK" in os.environ)
except ClientError:
    s3.create_bucket(Bucket=bucket)
originals = {}
for case, case_attributes in CASES.items():
    for size, case_parts in dict(small=[b"x"], parts=[PART, b"x"], large=[PART, PART, b"x"]).items():
        name = f"{case}-{size}"
        try:
            put_object("old/" + name, case_parts, case_attributes)
            originals[name] = describe_object("old/" + name)
        except ClientError as error:
            print(name, "is refused by the store:", error.response["Error"]["Code"])

settings = {
    "store.endpoint": endpoint, "store.bucket": bucket, "store.access-key": access_key,
    "store.secret-key": secret_key, "store.longest-request": "2s", "reconciler.max-single-copy-size": "6MiB",
}
subprocess.run(
    [listguard, "cluster", "start", "--directory", directory, "--base-port", base_port, "--max-lag", "2s",
     "--index-nodes", "1", "--store-nodes", "0", "--gateways", "0",
     *(f"--set={key}={value}" for key, value in settings.items())],
    check=True, stdout=subprocess.DEVNULL,
)
try:
    run_command("mv", "/old", "/new")
    with open(f"{directory}/upload", "wb") as upload_file:
        upload_file.write(PART * 4)
    run_command("put", upload_file.name, "/upload")
    run_command("await-converged", "--timeout", "130s", "/")
finally:
    subprocess.run([listguard, "cluster", "stop", "--directory", directory], check=True, stdout=subprocess.DEVNULL)

outcomes = {"moved": [], "source stays": [], "CHANGED": []}
for name, original in originals.items():
    source, copy = describe_object("old/" + name), describe_object("new/" + name)
    outcome = "source stays" if source == original else "moved" if copy == original else "CHANGED"
    outcomes[outcome].append(name)
    if outcome == "CHANGED":
        print(name, {key: (value, (copy or {}).get(key)) for key, value in original.items() if (copy or {}).get(key) != value})
for outcome, names in outcomes.items():
    print(outcome, len(names), "" if outcome == "moved" else names)
print("a client's multipart file is at its key:", (describe_object("upload") or {}).get("sha256") == hashlib.sha256(PART * 4).hexdigest())
sys.exit(bool(outcomes["CHANGED"]))
