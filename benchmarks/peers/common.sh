# Functions shared by the peer scripts and fsbench.

base_port=${BASE_PORT:-22000}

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

# install_hadoop_client VERSION: installs the jars on which fsbench runs.
install_hadoop_client() {
  install_maven_artifacts "$install_directory/hadoop-$1" "org.apache.hadoop:hadoop-common:$1"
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

# run_command PEER_NAME install|start|stop DIRECTORY: "install" calls the script's install_peer function, and
# "start" also its start_peer function, which prints the fsbench arguments, one per line.
run_command() {
  [[ $# == 3 && $2 =~ ^(install|start|stop)$ ]] || exit_with_usage
  install_directory=$(realpath -m "$3")
  state_directory=$install_directory/state/$1
  [[ $2 == stop ]] || install_peer
  [[ $2 == install ]] || stop_peer
  if [[ $2 == start ]]; then
    mkdir -p "$state_directory"
    cd "$state_directory"
    export AWS_EC2_METADATA_DISABLED=true
    start_peer
  fi
}
