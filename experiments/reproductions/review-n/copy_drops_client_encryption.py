"""A Hadoop job and the CLI write files with SSE-KMS, by S3A's settings and by LISTGUARD_STORE_ENCRYPTION.

The objects at the files' keys must have that encryption, as their staging objects do. CONTROL=1 gives the nodes the same settings.
"""
from support import *

EXPECTED = {name: ("aws:kms", "job-key") for name in ("hadoop", "cli")}


def run_case():
    settings = {"reconciler.copy-delay-percent": 3000, **({"store.encryption": "aws:kms", "store.kms-key-id": "job-key"} if CONTROL else {})}
    with Cluster(node_count=1, gateway_count=0, settings=settings) as cluster:
        cluster.environment = {name: value for name, value in cluster.environment.items() if name not in ("LISTGUARD_STORE_ENCRYPTION", "LISTGUARD_STORE_KMS_KEY_ID")}
        run_hadoop_program(cluster, "S3AWrite.java", f"write s3a://{cluster.store.bucket}/table/hadoop {GUARDED_S3A} fs.s3a.encryption.algorithm=SSE-KMS fs.s3a.encryption.key=job-key")
        cluster.run_command("put", "-", "/table/cli", input_text="cli", variables={"LISTGUARD_STORE_ENCRYPTION": "aws:kms", "LISTGUARD_STORE_KMS_KEY_ID": "job-key"})
        wait_until(lambda: read_encryption(cluster, ".listguard/staging/") == EXPECTED, "two encrypted staging objects", 20)
        cluster.run_command("await-converged", "--timeout", "120s", "/", quiet=True)
        return check_result("encryption of the objects at the files' keys", EXPECTED, read_encryption(cluster, "table/"))


run_scenario(run_case)
