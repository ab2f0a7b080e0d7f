"""Changes a shared directory with pyarrow's default timeouts, and prints the files that remain.

ExternalClientsIT writes its objects directly to the store, and runs this with a cluster's environment.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from pyarrow.fs import FileSelector, FileType, S3FileSystem

ROOT = f"{os.environ['LISTGUARD_BUCKET']}/existing"

file_system = S3FileSystem(
    endpoint_override=os.environ["LISTGUARD_GATEWAY_ENDPOINT"],
    region=os.environ["AWS_REGION"],
    access_key=os.environ["AWS_ACCESS_KEY_ID"],
    secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
)

# Each call waits for the store's clock, for about as long as pyarrow's timeout of 3 s.
with ThreadPoolExecutor() as threads:
    calls = [
        threads.submit(file_system.delete_file, f"{ROOT}/day=1/deleted"),
        threads.submit(file_system.move, f"{ROOT}/day=2/source", f"{ROOT}/day=2/destination"),
        threads.submit(file_system.delete_dir, f"{ROOT}/day=3"),
    ]
for call in calls:
    call.result()

for info in file_system.get_file_info(FileSelector(ROOT, recursive=True)):
    if info.type == FileType.File:
        print(info.path.removeprefix(f"{ROOT}/"))
