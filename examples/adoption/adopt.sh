#!/usr/bin/env bash
# Writes a table directly to the bucket, adopts it, and changes it through ListGuard.
# Needs `listguard` and `aws` on PATH, and the variables of cluster.env.
set -euo pipefail

table=$(mktemp -d)
trap 'rm -r "$table"' EXIT
for day in 1 2 3; do
  mkdir "$table/day=$day"
  echo "rows of day $day" >"$table/day=$day/part-0"
done
aws --endpoint-url "$LISTGUARD_STORE_ENDPOINT" s3 cp --only-show-errors --recursive "$table" "s3://$LISTGUARD_BUCKET/legacy/"

listguard adopt /legacy

listguard mv /legacy /sales
listguard rm -r /sales/day=1
echo "rows of day 4" | listguard put - /sales/day=4/part-0
listguard ls /sales
