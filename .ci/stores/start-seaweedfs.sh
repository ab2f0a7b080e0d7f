#!/usr/bin/env bash
# Starts SeaweedFS on loopback ports BASE_PORT (S3) to BASE_PORT+7. Needs micromamba and curl.
# Writes the endpoint and credentials to DIRECTORY/store.env. Stop with: kill $(cat DIRECTORY/pids)
set -euo pipefail
[[ $# == 2 ]] || { echo "Usage: $0 DIRECTORY BASE_PORT" >&2; exit 2; }
mkdir -p "$1/data" && cd "$1"
base_port=$2
endpoint=http://127.0.0.1:$base_port
PATH=$PATH:$PWD/packages/bin
command -v weed >/dev/null || micromamba create -q -y -p "$PWD/packages" -c conda-forge seaweedfs

AWS_ACCESS_KEY_ID=listguard AWS_SECRET_ACCESS_KEY=listguard-secret \
  weed server -dir="$PWD/data" -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
  -master.volumeSizeLimitMB=256 -volume.max=100 -s3 -s3.port.iceberg=0 \
  -s3.localSocket="$PWD/s3.socket" -filer.localSocket="$PWD/filer.socket" \
  -s3.port="$base_port" -s3.port.grpc=$((base_port + 1)) \
  -master.port=$((base_port + 2)) -master.port.grpc=$((base_port + 3)) \
  -volume.port=$((base_port + 4)) -volume.port.grpc=$((base_port + 5)) \
  -filer.port=$((base_port + 6)) -filer.port.grpc=$((base_port + 7)) >seaweedfs.log 2>&1 &
echo $! >pids
curl -s -o /dev/null --retry 60 --retry-delay 1 --retry-all-errors "$endpoint"
cat >store.env <<END
export LISTGUARD_STORE_ENDPOINT=$endpoint AWS_REGION=us-east-1
export AWS_ACCESS_KEY_ID=listguard AWS_SECRET_ACCESS_KEY=listguard-secret
END
