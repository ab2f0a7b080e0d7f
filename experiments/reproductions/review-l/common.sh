DEFAULT_START_OPTIONS=(--gateways 1 --store-nodes 1 --set cluster.partitions=3 --set node.threads=2)
source "$(dirname "${BASH_SOURCE[0]}")/../library/common.sh"
