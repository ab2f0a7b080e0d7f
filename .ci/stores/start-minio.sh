#!/usr/bin/env bash
# Starts MinIO on loopback ports BASE_PORT (S3) and BASE_PORT+1. Needs micromamba and curl.
# Writes the endpoint and credentials to DIRECTORY/store.env. Stop with: kill $(cat DIRECTORY/pids)
set -euo pipefail
[[ $# == 2 ]] || { echo "Usage: $0 DIRECTORY BASE_PORT" >&2; exit 2; }
mkdir -p "$1" && cd "$1"
base_port=$2
endpoint=http://127.0.0.1:$base_port
PATH=$PATH:$PWD/packages/bin
command -v minio >/dev/null || micromamba create -q -y -p "$PWD/packages" -c conda-forge minio-server

MINIO_ROOT_USER=listguard MINIO_ROOT_PASSWORD=listguard-secret MINIO_UPDATE=off MINIO_BROWSER=off \
  MINIO_CALLHOME_ENABLE=off minio server data --certs-dir certificates --address "127.0.0.1:$base_port" \
  --console-address "127.0.0.1:$((base_port + 1))" >minio.log 2>&1 &
echo $! >pids
curl -fs -o /dev/null --retry 30 --retry-delay 1 --retry-all-errors "$endpoint/minio/health/cluster"
cat >store.env <<END
export LISTGUARD_STORE_ENDPOINT=$endpoint AWS_REGION=us-east-1
export AWS_ACCESS_KEY_ID=listguard AWS_SECRET_ACCESS_KEY=listguard-secret
END
