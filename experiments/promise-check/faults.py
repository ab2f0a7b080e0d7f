"""Runs a command with the cluster's environment, and injects faults for SECONDS meanwhile.

Usage: faults.py LISTGUARD CLUSTER_DIRECTORY SEED SECONDS COMMAND...
"""
import subprocess, sys, time
from cluster import Cluster, LAG_SECONDS

cluster = Cluster(*sys.argv[1:3])
# Every second table of SparkJobs starts with a direct writer's files.
for table_index in range(1, 200, 2):
    for day in [1, 2]:
        cluster.store.send_request("PUT", f"spark/table {table_index}=é/day={day}/part-direct", b"\n")
time.sleep(LAG_SECONDS + 1)
with subprocess.Popen(sys.argv[5:], env=cluster.environment, stdin=subprocess.DEVNULL) as process:
    cluster.inject_faults(sys.argv[3], time.time() + int(sys.argv[4]))
print("faults", dict(cluster.fault_counts))
sys.exit(process.returncode)
