"""A MinIO server and a cluster on it. MINIO is the server (default: minio)."""
import contextlib
from library.operations import *


@contextlib.contextmanager
def start_minio():
    port = int(os.environ["BASE_PORT"]) + 190
    credentials = {"LISTGUARD_BUCKET": "bucket", "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "listguard", "AWS_SECRET_ACCESS_KEY": "listguard-secret"}
    endpoint = f"http://127.0.0.1:{port}"
    with tempfile.TemporaryDirectory() as directory:
        environment = {"HOME": directory, "MINIO_ROOT_USER": "listguard", "MINIO_ROOT_PASSWORD": "listguard-secret",
                       "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
        server = subprocess.Popen([shutil.which(os.environ.get("MINIO", "minio")), "server", f"{directory}/data", "--address", f"127.0.0.1:{port}",
                                   "--console-address", f"127.0.0.1:{port + 1}"], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        def create_bucket():
            with contextlib.suppress(OSError):
                return S3Client(endpoint, credentials).send_request("PUT", None).status == 200

        try:
            wait_until(create_bucket, "MinIO's bucket")
            yield {"store.endpoint": endpoint, "store.bucket": "bucket", "store.region": "us-east-1",
                   "store.access-key": "listguard", "store.secret-key": "listguard-secret"}
        finally:
            server.kill()
            server.wait()


@contextlib.contextmanager
def start_minio_cluster():
    with start_minio() as settings:
        cluster = Cluster(settings=settings)
        cluster.creation_options[cluster.creation_options.index("--store-nodes") + 1] = 0
        with cluster:
            yield cluster
