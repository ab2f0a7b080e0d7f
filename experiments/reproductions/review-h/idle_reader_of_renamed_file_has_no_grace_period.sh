#!/usr/bin/env bash
# An adopted object is renamed, opened under its new name, and then copied by the reconciler.
# The reader must work for L after the file's delete or overwrite (P59), but fails at once.
# Files 0 to 3 are multipart objects. CONTROL=1 opens the files after the copy.
source "$(dirname "$0")/common.sh"
start_cluster
python3 - "table-$$" <<'PYTHON' || exit 2
import io, os, sys
import boto3

store = boto3.client("s3", endpoint_url=os.environ["LISTGUARD_STORE_ENDPOINT"], region_name=os.environ["AWS_REGION"],
                     aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"], aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"])
for index in range(8):
    size = 9_000_000 if index < 4 else 5_000  # boto3 uses parts above 8 MiB.
    store.upload_fileobj(io.BytesIO(os.urandom(size)), os.environ["LISTGUARD_BUCKET"], f"{sys.argv[1]}/old-{index}")
PYTHON
sleep 10
export LISTGUARD
exit_with_result run_hadoop_java -Xmx256m "$SCRIPT_DIRECTORY/IdleReaderOfRenamedFile.java" "/table-$$" 15
