#!/usr/bin/env bash
# One process of a measurement on separate machines. machine.py runs all those of a machine through it.
#
#   machine.sh init        0     HOSTS WORKLOAD        writes the cluster directory, to copy to every machine
#   machine.sh coordinator INDEX HOSTS                 loads replica INDEX's state, and runs it
#   machine.sh worker      INDEX HOSTS                 the same for a worker; they are numbered across replicas, from 0
#   machine.sh generator   INDEX HOSTS WORKLOAD FLAGS  runs `selex bench` with further FLAGS
#
# HOSTS has one line per replica: its coordinator's host, then those of its workers.
# SELEX is the binary, SELEX_CLUSTER the cluster directory, and DATA_DIRECTORY where the machines keep their data.
# FIRST_PORT is each host's first port, and MARKER_DIRECTORY records which processes have loaded their state.
set -euo pipefail
role=$1 index=$2 hosts=$3
selex=${SELEX:-selex}
export SELEX_CLUSTER=${SELEX_CLUSTER:-cluster}
workers_per_replica=$(($(head -1 "$hosts" | wc -w) - 1))

write_host_list() {
  printf '[defaults]\nlisten_host = "0.0.0.0"\nmetrics_listen_host = "0.0.0.0"\ncache_bytes = %s\n' "${CACHE_BYTES:-8000000000}"
  printf 'data_directory = "%s"\nfirst_port = %s\n' "${DATA_DIRECTORY:-/var/lib/selex}" "${FIRST_PORT:-7400}"
  while read -r coordinator workers; do
    printf '[[replicas]]\ncoordinator = "%s"\nworkers = [%s]\n' "$coordinator" "$(sed -E 's/[^ ]+/"&",/g' <<<"$workers")"
  done < <(grep -v -e '^generators:' -e '^$' "$hosts")
}

# The first argument is the command that runs the process, and the others name it.
run_process() {
  local marker="${MARKER_DIRECTORY:-$SELEX_CLUSTER}/loaded-$role-$index"
  [[ -e $marker ]] || { "$selex" load "${@:2}" && touch "$marker"; }
  exec "$selex" "$@" --enable-fault-injection
}

case $role in
  init) "$selex" init --hosts <(write_host_list) --workload "$4" ;;
  coordinator) run_process replica --replica "$index" ;;
  worker) run_process worker --replica $((index / workers_per_replica)) --worker $((index % workers_per_replica + 1)) ;;
  generator) exec "$selex" bench --cluster "$SELEX_CLUSTER" --workload "$4" --report "${REPORT:-report-$index.json}" "${@:5}" ;;
  *) echo "the role is $role; expected init, coordinator, worker or generator" >&2; exit 2 ;;
esac
