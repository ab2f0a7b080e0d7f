"""The library of ../review-m, for the Java programs of this directory."""
import importlib.util, sys
from pathlib import Path

specification = importlib.util.spec_from_file_location("review_m_support", Path(__file__).resolve().parent.parent / "review-m" / "support.py")
review_m_support = sys.modules["review_m_support"] = importlib.util.module_from_spec(specification)
specification.loader.exec_module(review_m_support)
review_m_support.SUPPORT_DIRECTORY = Path(__file__).resolve().parent

from review_m_support import *


def run_hadoop_program(cluster, source_name, *arguments, options=(), timeout=240):
    """HADOOP_JARS is a class path with hadoop-client-api and -runtime 3.3.5 or later, hadoop-aws, its SDK, commons-lang3, commons-logging and slf4j-api."""
    class_path = f"{os.environ['HADOOP_JARS']}:{cluster.run_command('classpath', quiet=True).output.strip()}:{cluster.environment['HADOOP_CONF_DIR']}"
    source, classes = SUPPORT_DIRECTORY / source_name, cluster.work_directory / "classes"
    if not (classes / f"{source.stem}.class").exists():
        subprocess.run(["javac", "-encoding", "UTF-8", "-proc:none", "-nowarn", "-cp", class_path, "-d", classes, source], check=True)
    process = cluster.run_process(["java", "-XX:TieredStopAtLevel=1", *options, "-cp", f"{classes}:{class_path}", source.stem, *arguments], timeout)
    process.results = dict(re.findall(r"^(\w[\w -]*): (.*)$", process.output, re.MULTILINE))
    log_message(f"{source.stem}: exit {process.returncode} after {process.duration:.1f} s\n{process.output[-4000:].rstrip()}")
    if process.returncode != 0:
        print(process.errors_text[-1500:])
    return process


GUARDED_S3A = "fs.s3a.impl=io.listguard.hadoop.s3a.GuardedS3AFileSystem"


def read_encryption(cluster, prefix):
    """Maps the content of each non-empty object under prefix to its encryption method and KMS key."""
    responses = [cluster.store.send_request("GET", key) for key in cluster.store.list_keys(prefix)]
    return {response.body.decode(): (response.getheader("x-amz-server-side-encryption"), response.getheader("x-amz-server-side-encryption-aws-kms-key-id"))
            for response in responses if response.status == 200 and response.body}
