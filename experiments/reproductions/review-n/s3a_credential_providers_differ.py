"""Writes files with S3A and with the guarded file system, under the same settings of Hadoop's credential providers.

Both must write each file, with the same encryption. The guarded file's staging object is checked.
CONTROL=1 names a local provider in hadoop.security.credential.provider.path in every case.
"""
from support import *


def run_case():
    with Cluster(node_count=1, gateway_count=0, settings={"reconciler.copy-delay-percent": 100_000}) as cluster:
        bucket, provider = cluster.store.bucket, f"jceks://file{cluster.work_directory}/secrets.jceks"
        settings = {"s3a-path": f"fs.s3a.security.credential.provider.path={provider}",
                    "bucket-path": f"fs.s3a.bucket.{bucket}.security.credential.provider.path={provider}",
                    "provider-in-bucket": f"hadoop.security.credential.provider.path={provider},jceks://s3a@{bucket}/secrets/jdbc.jceks"}
        cases = [f"store {provider} fs.s3a.encryption.algorithm=SSE-KMS fs.s3a.encryption.key=job-key"]
        for name, setting in settings.items():
            setting = f"hadoop.security.credential.provider.path={provider}" if CONTROL else setting
            cases += [f"write s3a://{bucket}/plain/{name} {setting}", f"write s3a://{bucket}/guarded/{name} {GUARDED_S3A} {setting}"]
        run_hadoop_program(cluster, "S3AWrite.java", *cases)
        time.sleep(3)
        expected = read_encryption(cluster, "plain/")
        if expected != {name: ("aws:kms", "job-key") for name in settings}:
            raise SetupError(f"S3A itself wrote {expected}")
        return check_result("files and their encryption", expected, read_encryption(cluster, ".listguard/staging/"))


run_scenario(run_case)
