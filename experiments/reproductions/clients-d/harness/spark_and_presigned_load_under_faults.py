"""Runs Spark writers and readers, and presigned gateway requests, while index nodes are killed and paused. Checks every answer.

Usage: run with run_spark of common.sh. CLUSTER_DIRECTORY names a running cluster, which may use TLS. DURATION is in seconds.
"""
import collections, itertools, os, random, re, signal, ssl, subprocess, threading, time, urllib.error, urllib.request
import boto3, botocore.config
from library.spark import ROOT_URI, create_session

LAUNCHER, CLUSTER_DIRECTORY = os.environ["LISTGUARD"], os.environ["CLUSTER_DIRECTORY"]
ROWS_PER_JOB = 8
spark = create_session()
key_pair = dict(re.findall(r"(AWS_\w+)='?([^'\s]+)", subprocess.run([LAUNCHER, "token", "create", "load", "--key-pair", "--write", "/"], capture_output=True, text=True).stdout))
signer = boto3.client("s3", endpoint_url=os.environ["LISTGUARD_GATEWAY_ENDPOINT"], region_name=os.environ["AWS_REGION"],
                      aws_access_key_id=key_pair["AWS_ACCESS_KEY_ID"], aws_secret_access_key=key_pair["AWS_SECRET_ACCESS_KEY"],
                      config=botocore.config.Config(signature_version="s3v4", s3={"addressing_style": "path"}))
tls_context = ssl.create_default_context(cafile=os.environ.get("LISTGUARD_CA_CERTIFICATE"))
deadline = time.time() + int(os.environ.get("DURATION", 180))
counts, violations = collections.Counter(), []
acknowledged_jobs = {"append": set(), "overwrite": set()}
refused_jobs = {"append": set(), "overwrite": set()}


def report_violation(text):
    violations.append(text)
    print("VIOLATION", text, flush=True)


def write_jobs(mode, job_ids):
    while time.time() < deadline:
        job = next(job_ids)
        try:
            spark.range(0, ROWS_PER_JOB, 1, 2).selectExpr(f"{job}L AS job", "id % 3 AS day").write.mode(mode).partitionBy("day").parquet(f"{ROOT_URI}/{mode}")
            acknowledged_jobs[mode].add(job)
            counts[mode] += 1
        except Exception as error:
            is_unknown = re.search("may have been applied|published", str(error)) and "published nothing" not in str(error)
            counts[f"{mode} unknown" if is_unknown else f"{mode} failed"] += 1
            if not is_unknown:
                refused_jobs[mode].add(job)


def check_table(mode):
    earlier_jobs = set(acknowledged_jobs[mode])
    try:
        rows = collections.Counter(row.job for row in spark.read.schema("job long, day int").parquet(f"{ROOT_URI}/{mode}").collect())
    except Exception:
        counts["read failed"] += 1
        time.sleep(1)
        return
    counts["read"] += 1
    is_current = earlier_jobs <= set(rows) if mode == "append" else len(rows) == 1 and max(rows) >= max(earlier_jobs, default=0)
    if not is_current or set(rows.values()) - {ROWS_PER_JOB} or refused_jobs[mode] & set(rows):
        report_violation(f"{mode}: read {dict(rows)}, acknowledged {earlier_jobs}, refused {refused_jobs[mode]}")


def read_tables():
    while time.time() < deadline:
        check_table(random.choice(["append", "overwrite"]))


def send_presigned(operation, method, key, body=None):
    url = signer.generate_presigned_url(operation, {"Bucket": os.environ["LISTGUARD_BUCKET"], "Key": key})
    try:
        request = urllib.request.Request(url, body, {"content-type": "application/octet-stream"} if body else {}, method=method)
        with urllib.request.urlopen(request, context=tls_context, timeout=60) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, None
    except Exception:
        return 599, None


def use_key(index):
    """A request with a status of 500 or more may apply until a later mutation is acknowledged."""
    key, possible_values = f"presigned/{os.getpid()}/{index % 2}/a +%é{index}", {None}
    while time.time() < deadline:
        operation = random.choice(["put", "put", "delete", "get", "get"])
        body = os.urandom(random.choice([10, 1000, 300_000])) if operation == "put" else None
        status, content = send_presigned(f"{operation}_object", operation.upper(), key, body)
        counts[f"{operation} {status}"] += 1
        if operation != "get":
            possible_values = {body} if status < 300 else possible_values | {body} if status >= 500 else possible_values
        elif status in (200, 404) and content not in possible_values:
            report_violation(f"{key}: status {status} with a value that is not one of the {len(possible_values)} possible ones")
        time.sleep(0.05)


def inject_faults():
    while time.time() < deadline - 20:
        time.sleep(8)
        fault = random.choice(["kill", "pause", "pause two"])
        names = random.sample(["index-0", "index-1", "index-2"], 2 if fault == "pause two" else 1)
        pids = [int(open(f"{CLUSTER_DIRECTORY}/{name}/pid").read().split()[0]) for name in names]
        counts[fault] += 1
        for pid in pids:
            os.kill(pid, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        time.sleep(random.uniform(2, 12))
        if fault == "kill":
            subprocess.run([LAUNCHER, "cluster", "start", "--directory", CLUSTER_DIRECTORY], capture_output=True)
        else:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


append_ids = itertools.count(1)
tasks = [(write_jobs, "append", append_ids), (write_jobs, "append", append_ids), (write_jobs, "overwrite", itertools.count(1)), (read_tables,), (inject_faults,)]
threads = [threading.Thread(target=task[0], args=task[1:]) for task in tasks + [(use_key, index) for index in range(4)]]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
check_table("append")
check_table("overwrite")
print(dict(sorted(counts.items())))
print("RESULT:", "fail" if violations else "pass")
