#!/usr/bin/env python3
"""A client names a MinIO server that holds a copy of the bucket, ownership object included. Its overwrite is acknowledged,
and the cluster's clients can read neither version (P18). CONTROL=1 leaves .listguard/ out of the copy. Requires minio on PATH."""
from library.gateway import *


def check_bucket_copy(cluster, prefix):
    environment, store, gateway = cluster.environment, cluster.create_store_client(), cluster.create_client()
    gateway.put_object(f"{prefix}report", b"old")
    port = int(os.environ["BASE_PORT"]) + 195
    with tempfile.TemporaryDirectory() as directory:
        server = subprocess.Popen(
            ["minio", "server", directory, "--address", f"127.0.0.1:{port}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            env={**os.environ, "HOME": directory, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
                 "MINIO_ROOT_USER": environment["AWS_ACCESS_KEY_ID"], "MINIO_ROOT_PASSWORD": environment["AWS_SECRET_ACCESS_KEY"]})
        try:
            replica = S3Client(f"127.0.0.1:{port}", environment)
            for _ in range(90):
                with contextlib.suppress(OSError):
                    if replica.send_request("PUT", None).status == 200:
                        break
                time.sleep(1)
            assert cluster.run_command("await-converged", f"/{prefix}").returncode == 0
            for key in store.list_keys(prefix) + ([] if IS_CONTROL else store.list_keys(".listguard/owners/")):
                replica.put_object(key, store.send_request("GET", key).body)
            result = cluster.run_command("put", "-f", "-", f"/{prefix}report", input="new", environment={"LISTGUARD_STORE_ENDPOINT": f"http://{replica.address}"})
            print("put exited with", result.returncode, result.stderr)
            time.sleep(20)
            print("the bucket has", store.list_keys(prefix))
            try:
                content = gateway.send_request("GET", f"{prefix}report", timeout=20).body
            except (OSError, http.client.HTTPException) as e:
                content = repr(e)
            yield check_result("content", b"new" if result.returncode == 0 else b"old", content)
        finally:
            server.terminate()
            server.wait()


run_case(check_bucket_copy)
