#!/usr/bin/env bash
# Deletes an imported table of 200,000 files, undeletes it after the bucket has converged, and lets
# it expire. Prints the duration of each step. Usage: undelete_table.sh DIRECTORY BASE_PORT
set -euo pipefail

listguard=${LISTGUARD:-$(dirname "$0")/../../bin/listguard}
directory=$1

time_step() {
  local start_nanos
  start_nanos=$(date +%s%N)
  "$listguard" "$@" >"$directory/step.out"
  echo "$((($(date +%s%N) - start_nanos) / 1000000)) ms: $*"
}

digest_table() {
  "$listguard" ls -R "$1" | sed "s#^$1##" >"$directory/paths"
  grep -v '/$' "$directory/paths" | sed -n '1~40000p' | while read -r path; do
    "$listguard" cat "$1$path"
  done | cat - "$directory/paths" | md5sum
}

"$listguard" cluster start --directory "$directory" --base-port "$2" --max-lag 2s \
  --index-nodes "${INDEX_NODES:-3}" --store-nodes 1 --set simulator.generated-objects=200000
trap '"$listguard" cluster stop --directory "$directory"' EXIT
# shellcheck disable=SC1091
source "$directory/cluster.env"

table=$("$listguard" ls /warehouse | sed 's#/$##')
time_step adopt /warehouse
time_step import /warehouse
expected_digest=$(digest_table "$table")
time_step retention set /warehouse --keep 7d
time_step snapshot create "$table" before
time_step rm -r "$table"
time_step await-converged --timeout 30m /
time_step du "$table/.snapshot/before"
[[ $(digest_table "$table/.snapshot/before") == "$expected_digest" ]]
"$listguard" undelete --list /warehouse
time_step undelete "$table"
[[ $(digest_table "$table") == "$expected_digest" ]]

time_step rm -r "$table"
time_step snapshot delete "$table" before
time_step retention set /warehouse --keep 0s
while [[ -n $("$listguard" undelete --list /) ]]; do sleep 1; done
time_step await-converged --timeout 30m /
"$listguard" ls -R /
