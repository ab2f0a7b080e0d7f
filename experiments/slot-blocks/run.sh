#!/usr/bin/env bash
# Times creates, switches, lookups, scans and deletes of one partition on RocksDB (journal/920).
# Usage: run.sh CLASS_PATH BLOCK_SLOT_COUNT spark|random
# CLASS_PATH has the server and its libraries. A BLOCK_SLOT_COUNT of 0 adapts the program to a
# commit with one row for each slot, such as 591756b7. The last argument selects the file names.
# FILES_PER_DIRECTORY, 2000 by default, must be a multiple of 4 that divides 40,000.
set -euo pipefail

source_file=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/SlotCost.java
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT

if (($2 == 0)); then
  sed -e '/Only with blocks/d' -e 's/(store,/(headers,/' "$source_file"
else
  cat "$source_file"
fi >"$output_directory/SlotCost.java"
javac -proc:none -cp "$1" -d "$output_directory" "$output_directory/SlotCost.java"
java -XX:+UseSerialGC -Xmx1g -cp "$output_directory:$1" \
  io.listguard.server.index.partition.SlotCost "$output_directory/rows" "$2" "$3"
