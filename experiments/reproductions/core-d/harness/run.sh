#!/usr/bin/env bash
# Usage: LISTGUARD=CHECKOUT/bin/listguard BASE_PORT=N run.sh [OUTPUT_DIRECTORY [LOAD...]]
# Runs the named loads, or all but `default`, one after another on ports N to N+229. README.md describes them.
# Exits with 0 if no promise was broken, with 1 on a violation, or else with 2 if a load could not run.
set -u
harness_directory=$(dirname "$(readlink -f "$0")")
output_directory=$(readlink -m "${1:-$(mktemp -d)}")
[ $# -eq 0 ] || shift
[ $# -gt 0 ] || set -- concurrent exclusive minio short fallback membership second-failure later-page
LISTGUARD=$(readlink -f "${LISTGUARD:?}")
export LISTGUARD BASE_PORT=${BASE_PORT:?} AWS_EC2_METADATA_DISABLED=true PYTHONDONTWRITEBYTECODE=1
small_cluster=(--set cluster.partitions=3 --set node.threads=2 --set index.split-threshold=6 --set store.longest-request=3s)
simulator=(--store-nodes 1 --set simulator.late-request-delay=1s)
node_faults=kill,stop,pause,partition,one-way-partition,total-partition,kill-pair,kill-all
exit_status=0
for load in "$@"; do
  history=("$harness_directory/history/run.sh" "$output_directory/$load" "${small_cluster[@]}")
  case $load in
    concurrent) KINDS=${KINDS:-merged,marked,direct,authoritative} FAULTS=${FAULTS:-$node_faults,store-errors,kill-gateway} "${history[@]}" "${simulator[@]}" ;;
    exclusive)
      KINDS=${KINDS:-merged,marked} FAULTS=${FAULTS:-$node_faults,store-errors} \
        "${history[@]}" "${simulator[@]}" --set "reconciler.exclusive-paths=$(seq -s, -f /r%04g 200)" ;;
    minio) KINDS=${KINDS:-merged,marked,authoritative} FAULTS=${FAULTS:-$node_faults} python3 "$harness_directory/with_minio.py" "${history[@]}" ;;
    short) LAG_SECONDS=6 python3 -u "$harness_directory/direct_writer_load.py" "$output_directory/$load" ;;
    default)
      LAG_SECONDS=90 DURATION_SECONDS=${DURATION_SECONDS:-420} READ_PAUSE_SECONDS=${READ_PAUSE_SECONDS:-6} \
        python3 -u "$harness_directory/direct_writer_load.py" "$output_directory/$load" ;;
    membership) python3 -u "$harness_directory/membership_load.py" "$output_directory/$load" ;;
    fallback) LAG_SECONDS=8 python3 -u "$harness_directory/fallback_matrix.py" ;;
    second-failure) MODE=return python3 -u "$harness_directory/../second_failure_blocks_replica_moves.py" ;;
    later-page) python3 -u "$harness_directory/../later_page_omits_marker.py" ;;
    *) echo "Unknown load '$load'" >&2; exit 2 ;;
  esac
  load_status=$?
  echo "$load exited with $load_status"
  if [ $load_status -eq 0 ]; then
    rm -rf "${output_directory:?}/$load/cluster"
  elif [ $exit_status -ne 1 ]; then
    exit_status=$((load_status == 1 ? 1 : 2))
  fi
done
echo "The records are in $output_directory"
exit $exit_status
