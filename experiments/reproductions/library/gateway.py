"""A local cluster, signed S3 requests and result checks for scripts that use the gateway."""
import base64, contextlib, hashlib, hmac, http.client, os, re, shutil, signal, socket, subprocess, sys, tempfile, time, traceback
import xml.etree.ElementTree as ElementTree
from urllib.parse import quote, unquote

IS_CONTROL = os.environ.get("CONTROL") == "1"
MIB = 1 << 20


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        with open(f"{directory}/cluster.env") as file:
            self.environment = dict(re.findall(r"export (\w+)='(.*)'", file.read()))

    def run_command(self, *arguments, environment=None, **options):
        return subprocess.run([os.environ["LISTGUARD"], *arguments], capture_output=True, text=True,
                              env={**os.environ, **self.environment, **(environment or {})}, **options)

    def get_pid(self, name):
        with open(f"{self.directory}/{name}/pid") as file:
            return int(file.read().split()[0])

    def send_signal(self, name, signal_number):
        os.kill(self.get_pid(name), signal_number)

    def create_client(self, gateway_index=0, key_pair=None):
        name = f"gateway-{gateway_index}"
        with open(f"{self.directory}/{name}/{name}.properties") as file:
            address = re.search(r"gateway.address=(.*)", file.read()).group(1)
        return S3Client(address, self.environment, key_pair)

    def create_store_client(self):
        return S3Client(self.environment["LISTGUARD_STORE_ENDPOINT"].removeprefix("http://"), self.environment)

    def create_key_pair(self, name, *options):
        """Returns the token id, and its access key id and secret key."""
        result = self.run_command("token", "create", name, "--key-pair", *options)
        assert result.returncode == 0, result.stderr
        values = dict(re.findall(r"(AWS_\w+)='?([^'\s]+)", result.stdout))
        return values["AWS_ACCESS_KEY_ID"][4:], (values["AWS_ACCESS_KEY_ID"], values["AWS_SECRET_ACCESS_KEY"])


class S3Client:
    def __init__(self, address, environment, key_pair=None):
        self.address, self.bucket, self.region = address, environment["LISTGUARD_BUCKET"], environment["AWS_REGION"]
        self.key_pair = key_pair or (environment["AWS_ACCESS_KEY_ID"], environment["AWS_SECRET_ACCESS_KEY"])

    def sign_request(self, method, key, headers=None, query=None):
        """Returns the request target and headers for key, or for the bucket if key is None."""
        path = quote(f"/{self.bucket}" + ("" if key is None else f"/{key}"))
        query_text = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted((query or {}).items()))
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": self.address, "x-amz-date": timestamp, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", **(headers or {})}
        names, scope = ";".join(sorted(headers)), f"{timestamp[:8]}/{self.region}/s3/aws4_request"
        canonical = "\n".join([method, path, query_text, *(f"{name}:{re.sub(' +', ' ', str(headers[name]))}" for name in sorted(headers)),
                               "", names, headers["x-amz-content-sha256"]])
        signature = ("AWS4" + self.key_pair[1]).encode()
        for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode('latin-1')).hexdigest()}"]:
            signature = hmac.digest(signature, text.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={self.key_pair[0]}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        return path + ("?" + query_text if query_text else ""), headers

    def start_request(self, method, key, content_length, headers=None, query=None, timeout=60):
        """Sends the request head. The caller sends the body on the returned connection."""
        target, headers = self.sign_request(method, key, headers, query)
        connection = http.client.HTTPConnection(self.address, timeout=timeout)
        connection.putrequest(method, target, skip_host=True, skip_accept_encoding=True)
        for name, value in {**headers, "content-length": content_length}.items():
            connection.putheader(name, value)
        connection.endheaders()
        return connection

    def send_request(self, method, key, body=b"", headers=None, query=None, timeout=60):
        with contextlib.closing(self.start_request(method, key, len(body), headers, query, timeout)) as connection:
            connection.send(body)
            return read_response(connection)

    def put_object(self, key, body=b"content", headers=None):
        for _ in range(5):
            response = self.send_request("PUT", key, body, headers)
            if response.status < 500:
                break
        assert response.status == 200, f"PUT {key!r} returned {response.status}: {response.body}"
        return response.getheader("etag")

    def rename_object(self, source, destination, headers=None, timeout=60):
        return self.send_request("PUT", destination, query={"renameObject": ""}, timeout=timeout,
                                 headers={"x-amz-rename-source": quote(f"{self.bucket}/{source}"), **(headers or {})})

    def list_page(self, query, timeout=60):
        """Returns the sorted keys and common prefixes of one page, and the query of the next page or None."""
        response = self.send_request("GET", None, query={"encoding-type": "url", **query}, timeout=timeout)
        assert response.status == 200, f"LIST {query} returned {response.status}: {response.body}"
        page = ElementTree.fromstring(response.body)
        keys = sorted(unquote(node.text) for node in page.findall("{*}Contents/{*}Key") + page.findall("{*}CommonPrefixes/{*}Prefix"))
        if page.findtext("{*}IsTruncated") != "true":
            return keys, None
        return keys, {**query, **({"continuation-token": page.findtext("{*}NextContinuationToken")} if "list-type" in query
                                  else {"marker": unquote(page.findtext("{*}NextMarker"))})}

    def list_keys(self, prefix, query=None, version=2):
        query, keys = {"prefix": prefix, **({"list-type": 2} if version == 2 else {}), **(query or {})}, []
        while query:
            page, query = self.list_page(query)
            keys += page
            assert len(keys) < 100_000, "The listing does not end"
        return keys

    def upload_parts(self, key, parts, headers=None):
        """Returns the upload id, and the number and ETag of each part."""
        response = self.send_request("POST", key, headers=headers, query={"uploads": ""})
        assert response.status == 200, response.body
        upload_id, uploaded = ElementTree.fromstring(response.body).findtext("{*}UploadId"), []
        for number, part in enumerate(parts, 1):
            response = self.send_request("PUT", key, part, query={"uploadId": upload_id, "partNumber": number})
            assert response.status == 200, response.body
            uploaded.append((number, response.getheader("etag")))
        return upload_id, uploaded

    def complete_upload(self, key, upload_id, parts, headers=None, timeout=60):
        elements = "".join(f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>" for number, etag in parts)
        return self.send_request("POST", key, f"<CompleteMultipartUpload>{elements}</CompleteMultipartUpload>".encode(),
                                 headers, {"uploadId": upload_id}, timeout)


def read_response(connection):
    response = connection.getresponse()
    response.body = response.read()
    code = re.search(rb"<Code>(\w+)</Code>", response.body[:400])
    response.summary = f"{response.status} {code.group(1).decode() if code else ''}".strip()
    return response


def check_result(description, expected, got, passed=None):
    passed = expected == got if passed is None else passed
    print(f"{'PASS' if passed else 'FAIL'} {description}\n  expected: {str(expected)[:600]}\n  got:      {str(got)[:600]}", flush=True)
    return passed


def run_case(case, *start_options, lag_options=("--max-lag", "2s")):
    """Exits with 0 if all results that case(cluster) yields are true, 1 if one is false, and 2 if it raises."""
    directory, launcher, exit_status = tempfile.mkdtemp(), os.environ["LISTGUARD"], 2
    existing_directory = os.environ.get("CLUSTER_DIRECTORY")  # Optional: a running cluster to use instead.
    try:
        if not existing_directory:
            subprocess.run([launcher, "cluster", "start", "--directory", f"{directory}/cluster", "--base-port", os.environ["BASE_PORT"],
                            *lag_options, *start_options], check=True, stdout=subprocess.DEVNULL)
        results = list(case(Cluster(existing_directory or f"{directory}/cluster"), f"case-{os.urandom(4).hex()}/"))
        exit_status = 0 if all(results) else 1
    except Exception:
        traceback.print_exc()
    finally:
        if not existing_directory:
            subprocess.run([launcher, "cluster", "stop", "--directory", f"{directory}/cluster"], capture_output=True)
        shutil.rmtree(directory, ignore_errors=True)
    sys.exit(exit_status)
