#!/usr/bin/env bash
# Usage: leave.sh CLUSTER_DIRECTORY OUTPUT_DIRECTORY
#
# Takes the index of a local cluster out of service for good, and downloads the bucket without it.
# Needs `listguard` and `aws` on PATH.
set -euo pipefail
cluster_directory=${1:?missing CLUSTER_DIRECTORY} output_directory=${2:?missing OUTPUT_DIRECTORY}
source "$cluster_directory/cluster.env"
store=(aws --endpoint-url "$LISTGUARD_STORE_ENDPOINT" s3)

listguard await-converged --timeout 1h /
listguard fsck /

# `listguard cluster stop` would also stop the simulated store.
cat "$cluster_directory"/index-*/pid | xargs kill

"${store[@]}" rm --only-show-errors --recursive "s3://$LISTGUARD_BUCKET/.listguard/owners/"
"${store[@]}" cp --only-show-errors --recursive --exclude '.listguard/*' "s3://$LISTGUARD_BUCKET/" "$output_directory"
