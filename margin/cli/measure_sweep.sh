#!/usr/bin/env bash
# Times `selex deficits` on an idle cluster of ten replicas, and then beside live traffic of the peak
# workload, whose waits it prints. Usage: measure_sweep.sh SELEX_PROGRAM NEW_DIRECTORY LIVE_RATE
set -euo pipefail
selex=$(realpath "$1") workload=$(realpath "$(dirname "$0")/../../workloads/peak.toml")
mkdir "$2" && cd "$2"
trap 'jobs -p | xargs -r kill; wait; rm -r "$PWD"' EXIT

sed "s/^portfolio_count.*/portfolio_count = 8000/; s/^duration_s.*/duration_s = 20/; s/^load.*/rate = $3/" \
    "$workload" >workload.toml
"$selex" init --cluster cluster --workload workload.toml >/dev/null
"$selex" up --cluster cluster >/dev/null 2>&1 &
until "$selex" status --cluster cluster >/dev/null 2>&1; do sleep 0.5; done
"$selex" deficits --cluster cluster >/dev/null 2>&1
echo "idle: $("$selex" deficits --cluster cluster 2>&1 >/dev/null)"

# Its check reports the sweep's requests as missing from the history.
"$selex" bench --cluster cluster --workload workload.toml --no-pin --report report.json >bench.log 2>&1 &
sleep 5
echo "live: $("$selex" deficits --cluster cluster 2>&1 >/dev/null)"
wait $! || grep '^check' bench.log
python3 - <<'PYTHON'
import json
report = json.load(open("report.json"))
print("live p99 ms by second:", [round(second["p99_ms"]) for second in report["seconds"]])
print("measured cost ms:", report["measured_cost_ms"])
PYTHON
"$selex" settle --cluster cluster 2>&1
