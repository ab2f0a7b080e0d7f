# Sourced with the arguments STORE BASE_PORT. Starts the store with one empty bucket, exports the
# variables of its clients, and stops it when the shell exits. Needs the AWS CLI on PATH.
scripts=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
directory=$(mktemp -d)
stop_store() {
  # After SIGTERM, a busy Swift server keeps its port and shares it with the next one.
  if [[ -f $directory/pids ]]; then xargs kill -KILL <"$directory/pids" 2>/dev/null || true; fi
  rm -rf "$directory" 2>/dev/null || true
}
trap stop_store EXIT

"$scripts/start-$1.sh" "$directory" "$2" >/dev/null
source "$directory/store.env"
unset AWS_SESSION_TOKEN AWS_PROFILE
export AWS_EC2_METADATA_DISABLED=true LISTGUARD_BUCKET=contract
aws --endpoint-url "$LISTGUARD_STORE_ENDPOINT" --region "$AWS_REGION" s3 mb "s3://$LISTGUARD_BUCKET"
