#!/usr/bin/env python3
"""Starts MinIO, and runs the command in the arguments with the `cluster start` options for that store appended."""
import os, pathlib, subprocess, sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from cluster_parameters import start_minio

with start_minio() as settings:
    command = [*sys.argv[1:], "--store-nodes", "0", *(f"--set={setting}" for setting in settings)]
    exit_status = subprocess.run(command, env={**os.environ, "EXTERNAL_STORE": "1"}).returncode
sys.exit(exit_status)
