DEFAULT_START_OPTIONS=(--max-lag 5s --gateways 0)
source "$(dirname "${BASH_SOURCE[0]}")/../library/common.sh"
