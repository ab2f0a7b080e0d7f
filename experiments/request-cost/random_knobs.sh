#!/usr/bin/env bash
# Runs `production` with random-knobs.patch applied, and prints the knobs' effects in all runs so far.
# Usage: random_knobs.sh OUTPUT_DIRECTORY SECONDS BENCH_ARGUMENT...
set -euo pipefail
here=$(dirname "${BASH_SOURCE[0]}")
run=$1/$(date +%s)
"$here/sweep.py" "$run" "$2" 5000 -- "${@:3}" 2>&1 | tail -n 2 | cut -c 1-420
rm -rf "$run/cluster"
# The first phases recompile the code of the knobs, and the last ones follow the load.
for log in "$run"/knobs.*; do sed -n "7,$((2 * $2 - 2))p" "$log" > "$log.trimmed"; done
"$here/knob_effects.py" "$1"/*/*.trimmed
