#!/usr/bin/env bash
# Runs machine.py's commands with loopback addresses as machines. SELEX is the binary.
set -euo pipefail
script_directory=$(dirname "$0")
directory=$(mktemp -d)
hosts=(127.0.0.1 127.0.0.2)

run_on_host() { HOST_NAME=$1 "$script_directory/machine.py" "$directory/$1" "${@:2}"; }
run_on_all_hosts() {
  run_on_host "${hosts[1]}" "$@" &
  run_on_host "${hosts[0]}" "$@"
  wait $!
}
check_replies() {
  run_on_all_hosts check "$1" --machine-count 2 | tee "$directory/check"
  grep -qE ' [1-9][0-9]* replies and .* 0 violations' "$directory/check"
  grep -qE '^shard 1/2 .* [1-9][0-9]* replies, .* 0 violations' "$directory/check"
}
trap 'run_on_all_hosts reset; rm -r "$directory"' EXIT

# A tunnel's device has the cluster's traffic. The device below it splits what is sent into more packets, and receives only their ACKs.
PYTHONPATH=$script_directory python3 - <<'END'
from time_table import list_process_rates
tunnel = {"bytes_in": 40_000_000, "packets_in": 5_000, "bytes_out": 45_000_000, "packets_out": 5_000}
underlay = {"bytes_in": 600_000, "packets_in": 9_000, "bytes_out": 47_000_000, "packets_out": 34_000}
sample = {"machine": {}, "processes": {"worker": {"id": 1, "cpu_s": {}, "queued_s": {}, "metrics": {}}}}
first = sample | {"time": 0, "interfaces": {}}
last = sample | {"time": 1, "interfaces": {"eth0": underlay, "tun0": tunnel}}
[rates] = list_process_rates("host", first, last)
assert rates.machine.items() >= tunnel.items(), f"{rates.machine} lacks the rates {tunnel}"
END

printf '%s\n' "${hosts[*]}"{,,,} "generators: ${hosts[*]}" >"$directory/hosts"
sed -E -e 's/^(firm|portfolio|instrument)_count.*/\1_count = 200/' \
  -e 's/^min_ms.*/min_ms = 2.0/' -e 's/^max_ms.*/max_ms = 6.0\nsleep = true/' \
  "$script_directory/../workloads/rig.toml" >"$directory/rig.toml"
run_on_host "${hosts[0]}" init "$directory/hosts" "$directory/rig.toml" --selex "${SELEX:-selex}" \
  --data-directory "$directory/data" --first-port $((10000 + RANDOM % 100 * 50)) --execution-thread-count 2

# Each host listens on its own address, and has its own data directory.
find "$directory/${hosts[0]}" -name '*.toml' -exec sed -i -E \
  -e '/listen_address/d' -e 's/^metrics_address(.*)/&\nmetrics_listen_address\1/' {} +
cp -a "$directory/${hosts[0]}" "$directory/${hosts[1]}"
sed -i "s|$directory/data|&-2|" "$directory/${hosts[1]}"/{machine.json,replica-*/*.toml}

export SELEX_CORE_COUNT=2
run_on_all_hosts start
run_on_all_hosts run first --phases 100x5 --faults wipe:3@1+1 --threads replica-0-worker-1 | tee "$directory/summary"
grep -q 'executions SLEEP for [345]\.' "$directory/summary"
grep -q '^replica-0-worker-1 .* cores' "$directory/summary"
[[ $(grep -c 'fault injection is enabled' "$directory/data-2/replica-3-worker-1.log") == 2 ]]
run_on_all_hosts stop
run_on_all_hosts start --all-machines | tee "$directory/start"
grep -q '^4 workers: half/90%/all started' "$directory/start"
run_on_all_hosts run second --phases 100x4 --faults wrong_result:1@1+2 --observe-for 1 --seconds 1 --all-machines |
  tee "$directory/summary"
grep -qE 'per accepted request: .* executions [12]\.' "$directory/summary"
grep -q '^workers  *0+4 s: 3 ' "$directory/summary"
grep -qE '^ mean ms execution +[345]\.' "$directory/summary"
python3 - "$directory/data/runs/second/report.json" <<'END'
import json, sys
report = json.load(open(sys.argv[1]))
assert report["connected_client_count"] > 200, "the firms share connections"
# A relayed reply has no wrong answer, so only the peers are sure to see one.
assert report["counters"]["wrong_receipt_count"] > 0, "the remote replica did not lie"
assert report["phases"][0]["cpu_us_per_request"]["workers"] > 0, "no remote metrics were read"
END
check_replies second
# The second host is absent, so the first one's generator sends all traffic.
run_on_host "${hosts[0]}" run third --phases 100x2 --start-delay 10 --straggler-timeout 1 | tee "$directory/summary"
grep -q "^warning: run third lacks ${hosts[1]}" "$directory/summary"
grep -qE '^phase .* of (7[5-9]|[89].|1..)/s' "$directory/summary"
check_replies third
