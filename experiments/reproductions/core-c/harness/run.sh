#!/usr/bin/env bash
# Usage: LISTGUARD=CHECKOUT/bin/listguard BASE_PORT=N run.sh OUTPUT_DIRECTORY [concurrent] [short] [default]
# Runs the named loads, or all three, one after another. Exits with 1 on a violation, or else with 2 if a load could not run.
set -u
harness_directory=$(dirname "$(readlink -f "$0")")
output_directory=$1
shift
[ $# -gt 0 ] || set -- concurrent short default
export AWS_EC2_METADATA_DISABLED=true PYTHONDONTWRITEBYTECODE=1
exit_status=0
for load in "$@"; do
  case $load in
    concurrent)
      KINDS=${KINDS:-merged,marked,direct,authoritative} WORKERS=${WORKERS:-8} \
        FAULTS=${FAULTS:-kill,stop,pause,partition,one-way-partition,total-partition,kill-pair,kill-all,store-errors} \
        "$harness_directory/history/run.sh" "$output_directory/$load" --set cluster.partitions=3 --set node.threads=2 \
        --set index.split-threshold=6 --set store.longest-request=3s --set simulator.late-request-delay=1s ;;
    short) LAG_SECONDS=6 python3 -u "$harness_directory/direct_writer_load.py" "$output_directory/$load" ;;
    default)
      LAG_SECONDS=90 DURATION_SECONDS=${DURATION_SECONDS:-420} READ_PAUSE_SECONDS=${READ_PAUSE_SECONDS:-6} \
        python3 -u "$harness_directory/direct_writer_load.py" "$output_directory/$load" ;;
    *) echo "Unknown load '$load'" >&2; exit 2 ;;
  esac
  load_status=$?
  echo "$load exited with $load_status"
  if [ $load_status -ne 0 ] && [ $exit_status -ne 1 ]; then exit_status=$load_status; fi
done
exit $exit_status
