#!/usr/bin/env bash
# Times `selex export` and `selex init --import` for ten replicas, and prints their peak memory.
# The portfolios average 200 KB. Usage: measure.sh SELEX_PROGRAM NEW_DIRECTORY PORTFOLIO_COUNT
set -euo pipefail
selex=$(realpath "$1") workload=$(realpath "$(dirname "$0")/../../workloads/peak.toml")
mkdir "$2" && cd "$2"
trap 'jobs -p | xargs -r kill; wait; rm -r "$PWD"' EXIT

time_command() {
    sync
    python3 - "$@" <<'PYTHON'
import resource, subprocess, sys, time
started_at = time.monotonic()
subprocess.run(sys.argv[2:], check=True, stdout=subprocess.DEVNULL)
usage = resource.getrusage(resource.RUSAGE_CHILDREN)
print(f"{sys.argv[1]}: {time.monotonic() - started_at:.2f} s,",
      f"{usage.ru_utime + usage.ru_stime:.1f} s of CPU, {usage.ru_maxrss >> 10} MiB")
PYTHON
}

# Exports and removes the cluster in the directory `cluster`.
time_export() {
    "$selex" up --cluster cluster >/dev/null &
    until "$selex" status --cluster cluster >/dev/null 2>&1; do sleep 0.5; done
    time_command "$1" "$selex" export --cluster cluster --output "$2"
    kill $! && wait && rm -r cluster
}

sed "s/^portfolio_count.*/portfolio_count = $3/" "$workload" >workload.toml
"$selex" init --cluster cluster --workload workload.toml >/dev/null
time_export "export, numbers" numbers
time_command "import, numbers" "$selex" init --cluster cluster --import numbers
lot_count=$(($(wc -l <numbers/positions.csv) - 1))
echo "numbers: $((lot_count * 32 / 1000000)) MB of state, $(du -sm numbers | cut -f1) MiB of CSV"

# The same book with names and decimals. A lot then takes two records, so half the lots remain.
rm -r cluster && mkdir names && cp numbers/{clients,scenarios}.csv names
awk -F, -v OFS=, '{ print (NR > 1 ? "GSI-CLIENT-" : "") $1, $2, $3 }' numbers/portfolios.csv >names/portfolios.csv
awk -F, -v OFS=, 'NR == 1 { print $1, $2, $3, $4, "currency" } NR > 1 { print "ES" $1, $2 ".25", $3, $4, "USD" }' \
    numbers/prices.csv >names/prices.csv
awk -F, 'NR == 1 { print "portfolio,instrument,quantity,price,trade_id" }
    NR % 2 == 0 { printf "GSI-CLIENT-%s,ES%s,%s,%s.75,T20270108-%09d\n", $1, $2, $3, $4, NR }' \
    numbers/positions.csv >names/positions.csv
rm -r numbers
time_command "import, names" "$selex" init --cluster cluster --import names
echo "names: $(du -sm names | cut -f1) MiB of CSV"
rm -r names
time_export "export, names" names
