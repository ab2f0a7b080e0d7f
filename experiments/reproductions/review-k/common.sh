DEFAULT_START_OPTIONS=(--max-lag 5s --gateways 1 --store-nodes 1 --set cluster.partitions=3 --set node.threads=2)
source "$(dirname "${BASH_SOURCE[0]}")/../library/common.sh"
