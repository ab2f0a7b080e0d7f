#!/usr/bin/env bash
# Usage: LISTGUARD=RELEASE/bin/listguard BASE_PORT=N run_profile.sh PROFILE OUTPUT_DIRECTORY
# Variables that are already set override those of the profile.
set -u
common_faults=kill,pause,stop,partition,one-way-partition,partial-partition,total-partition,kill-pair,pause-pair,kill-all,stutter
common_faults+=,slow-links,slow-links+kill,slow-links+pause,slow-links+partition,kill-gateway,store-errors,empty-disk,reboot
all_kinds=authoritative,authoritative,merged,marked,direct,partitioned,partitioned-authoritative,large-authoritative
case $1 in
  history3)
    : "${NODE_COUNT:=3}" "${FAULTS:=$common_faults,old-disk,stale-majority}" "${KINDS:=$all_kinds}" "${WORKERS:=12}" "${DURATION_SECONDS:=480}"
    options=(--set cluster.partitions=6 --set index.split-threshold=200)
    ;;
  history5)
    : "${NODE_COUNT:=5}" "${FAULTS:=$common_faults,split-partition,kill-majority}" "${KINDS:=$all_kinds}" "${WORKERS:=10}" "${DURATION_SECONDS:=480}"
    options=(--set cluster.partitions=10)
    ;;
  undo)
    : "${NODE_COUNT:=3}" "${FAULTS:=kill,pause,partition,slow-links,stutter}" "${WORKERS:=14}" "${DURATION_SECONDS:=25}" "${RESTORE_COUNT:=5}"
    : "${KINDS:=authoritative,authoritative,merged,partitioned,partitioned-authoritative}" "${HISTORY_PERCENT:=90}" "${LAG_MILLIS:=3000}"
    : "${READERS:=1}" "${BURST_PERCENT:=0}" "${THINK_MILLIS:=300,600}"
    options=(--set cluster.partitions=3 --set store.longest-request=1s --set reconciler.ownership-grace=10s --set reconciler.upload-lease-percent=400)
    ;;
  *) echo "PROFILE must be history3, history5 or undo" >&2; exit 2 ;;
esac
export NODE_COUNT FAULTS KINDS WORKERS DURATION_SECONDS RESTORE_COUNT HISTORY_PERCENT LAG_MILLIS READERS BURST_PERCENT THINK_MILLIS
exec "$(dirname "$(readlink -f "$0")")/run.sh" "$2" --store-nodes 1 "${options[@]}" "${@:3}"
