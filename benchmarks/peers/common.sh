# Functions shared by the peer scripts and fsbench.

# Prints the header comment of the calling script and exits with status 2.
exit_with_usage() {
  sed -n '2,/^[^#]/s/^# \?//p' "$0" >&2
  exit 2
}

# install_maven_artifacts DIRECTORY GROUP:ARTIFACT:VERSION...: copies the runtime jars to DIRECTORY/lib.
install_maven_artifacts() {
  local directory=$1 coordinates group artifact version
  [[ -e $directory/installed ]] && return
  mkdir -p "$directory"
  {
    echo '<project><modelVersion>4.0.0</modelVersion>'
    echo '<groupId>peers</groupId><artifactId>peer</artifactId><version>1</version><dependencies>'
    for coordinates in "${@:2}"; do
      IFS=: read -r group artifact version <<<"$coordinates"
      echo "<dependency><groupId>$group</groupId><artifactId>$artifact</artifactId>"
      echo "<version>$version</version></dependency>"
    done
    echo '</dependencies></project>'
  } >"$directory/pom.xml"
  mvn -B -q -f "$directory/pom.xml" dependency:copy-dependencies -DoutputDirectory=lib -DincludeScope=runtime >&2
  touch "$directory/installed"
}

# install_conda_packages DIRECTORY PACKAGE...: installs the programs into DIRECTORY/bin.
install_conda_packages() {
  [[ -d $1/bin ]] || micromamba create -q -y -p "$1" -c conda-forge "${@:2}" >&2
}

# start_process NAME COMMAND...: runs COMMAND in the background; NAME.log and NAME.pid go in $state_directory.
start_process() {
  nohup "${@:2}" </dev/null >"$state_directory/$1.log" 2>&1 &
  echo $! >"$state_directory/$1.pid"
}

# wait_until COMMAND...: retries COMMAND until it succeeds, with a 60-second timeout.
wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@" >/dev/null 2>&1; do
    if ((SECONDS >= deadline)); then
      echo "timeout after 60 s waiting for: $*; logs are in $state_directory" >&2
      return 1
    fi
    sleep 0.2
  done
}

is_port_open() {
  (exec 3<>"/dev/tcp/127.0.0.1/$1")
}

# has_process_exited PID: also true for a reused PID, whose working directory is not $state_directory.
has_process_exited() {
  [[ $(readlink "/proc/$1/cwd") != "$state_directory"* ]]
}

# Kills the recorded processes and deletes their data and logs.
stop_peer() {
  local pid_file process_id
  for pid_file in "$state_directory"/*.pid; do
    [[ -e $pid_file ]] || continue
    process_id=$(<"$pid_file")
    has_process_exited "$process_id" || kill -KILL "$process_id"
    wait_until has_process_exited "$process_id"
  done
  rm -rf "$state_directory"
}

# run_command PEER_NAME start|stop DIRECTORY [ARGUMENT]...: "start" calls the script's start_peer function,
# which prints the fsbench arguments, one per line.
run_command() {
  [[ $# -ge 3 && ($2 == start || $2 == stop) ]] || exit_with_usage
  install_directory=$(realpath -m "$3")
  state_directory=$install_directory/state/$1
  stop_peer
  if [[ $2 == start ]]; then
    mkdir -p "$state_directory"
    cd "$state_directory"
    export AWS_EC2_METADATA_DISABLED=true
    start_peer "${@:4}"
  fi
}

# start_seaweedfs BASE_PORT [WEED_OPTION]...: the filer listens on BASE_PORT+4 (HTTP) and BASE_PORT+5 (gRPC).
start_seaweedfs() {
  local base_port=$1
  install_conda_packages "$install_directory/seaweedfs" seaweedfs=4.18
  start_process seaweedfs "$install_directory/seaweedfs/bin/weed" -logdir="$state_directory" server \
    -dir="$state_directory" -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
    -master.port="$base_port" -master.port.grpc=$((base_port + 1)) -master.volumeSizeLimitMB=256 \
    -volume.port=$((base_port + 2)) -volume.port.grpc=$((base_port + 3)) -volume.max=32 \
    -filer -filer.port=$((base_port + 4)) -filer.port.grpc=$((base_port + 5)) \
    -filer.localSocket="$state_directory/filer.sock" "${@:2}"
  wait_until is_port_open $((base_port + 5))
}
