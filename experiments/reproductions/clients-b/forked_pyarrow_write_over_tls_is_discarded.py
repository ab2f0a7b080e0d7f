#!/usr/bin/env python3
"""As forked_pyarrow_calls_are_acknowledged_without_effect.py, for a write with allow_delayed_open=True through a gateway with TLS. Its head has no digest of the
payload, so a write with other bytes counts as a retry too (P12, P18). CONTROL=1 starts the workers with "spawn". Requires openssl."""
import pyarrow.fs
from forked_pyarrow_calls_are_acknowledged_without_effect import run_worker
from library.gateway import *


def create_file_system(environment, port, certificate):
    return pyarrow.fs.S3FileSystem(
        access_key=environment["AWS_ACCESS_KEY_ID"], secret_key=environment["AWS_SECRET_ACCESS_KEY"], region=environment["AWS_REGION"],
        endpoint_override=f"https://127.0.0.1:{port}", tls_ca_file_path=certificate, allow_delayed_open=True, connect_timeout=60, request_timeout=60)


def write_file(settings, path, content):
    with create_file_system(*settings).open_output_stream(path) as stream:
        stream.write(content)


def check_forked_writers(cluster, prefix):
    client, port = cluster.create_client(), int(os.environ["BASE_PORT"]) + 196
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1",
                        "-keyout", f"{directory}/key.pem", "-out", f"{directory}/certificate.pem"], check=True, capture_output=True)
        with open(f"{cluster.directory}/gateway-0/gateway-0.properties") as source, open(f"{directory}/gateway.properties", "w") as destination:
            destination.write(source.read().replace(client.address, f"127.0.0.1:{port}") + "tls.certificate=certificate.pem\ntls.private-key=key.pem\n")
        gateway = subprocess.Popen([os.environ["LISTGUARD"], "gateway", "--config", f"{directory}/gateway.properties"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            for _ in range(90):
                with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                    break
                time.sleep(1)
            time.sleep(3)
            settings, path = (cluster.environment, port, f"{directory}/certificate.pem"), f"{client.bucket}/{prefix}report.csv"
            create_file_system(*settings).get_file_info(path)
            for content in (b"first run", b"the second run"):
                run_worker(write_file, settings, path, content)
            yield check_result("content after the second write", b"the second run", client.send_request("GET", f"{prefix}report.csv").body)
        finally:
            gateway.terminate()
            gateway.wait()


if __name__ == "__main__":
    run_case(check_forked_writers, *sys.argv[1:])
