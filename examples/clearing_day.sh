#!/usr/bin/env bash
# One clearing day on ten local replicas, with the book in futures/. It fails at the first unexpected result.
# Usage: [SELEX=path/to/selex] examples/clearing_day.sh
set -euo pipefail
selex=$(realpath "$(command -v "${SELEX:-selex}")") book=$(realpath "$(dirname "$0")/futures")
export SELEX_CLUSTER=cluster
cd "$(mktemp -d)"
trap 'jobs -p | xargs -r kill; wait; rm -r "$PWD"' EXIT

# Runs selex, which must exit with status $1 and print a line that matches the pattern $2.
assert_output() {
    local status=0
    echo "selex ${*:3}"
    output=$("$selex" "${@:3}" 2>&1) || status=$?
    [[ $status == "$1" ]] && grep -E -e "$2" <<<"$output" | sed 's/^/    /' && return
    echo "expected status $1 and /$2/, got status $status and:"$'\n'"$output" && exit 1
}
start_replica() { "$selex" replica --replica "$1" 2>>"replica-$1.log" & process_ids[$1]=$!; }
wait_until_healthy() {
    local deadline=$((SECONDS + 120))
    until grep -qE '"tolerated_fault_count": ?3' <("$selex" status --json 2>&1); do
        ((SECONDS < deadline)) || assert_output 0 'a healthy cluster within 120 s' status
        sleep 0.2
    done
}

echo "# Import the book, start the replicas, and keep a backup and an archive for the audit"
assert_output 0 'collateral +60550000.50' init --import "$book"
for replica in {0..9}; do start_replica "$replica"; done
wait_until_healthy
assert_output 0 'request 1,' backup --output morning
assert_output 0 'ends at request 1' archive --output archive --until-sequence 0

echo "# Trade: a firm reserves an order's margin, and the house clears the trade once"
order=(--instrument ESH7 --quantity 10 --price 6012.25)
trade=(clear_trade GSI-HOUSE-01 NTC-HOUSE-01 --trade-id T20270108-000010 "${order[@]}" --buyer-order-id O-1)
assert_output 3 'trade_source role' call --as GSI book_trade GSI-HOUSE-01 --trade-id T20270108-000010 "${order[@]}"
assert_output 0 'reserved +240490.00' call --as GSI reserve_margin GSI-HOUSE-01 --order-id O-1 "${order[@]}"
assert_output 0 'buyer_margin.excess +18923280.00' call "${trade[@]}"
assert_output 0 'status +duplicate_trade' call "${trade[@]}"
assert_output 0 'reason +insufficient_margin' call --as MRX check_order MRX-HOUSE-01 --instrument ESH7 --quantity 100

echo "# List a new contract, and trade it"
assert_output 0 applied call list_instrument ESU7 --type future --currency USD --price 6125.00 --multiplier 50 --risk-class EQ_INDEX
assert_output 0 applied call clear_trade MRX-CLIENT-07 NTC-HOUSE-01 --trade-id T20270108-000011 --instrument ESU7 --quantity 20 --price 6125.00

echo "# Equities fall by 20%, which needs confirmation and leaves two portfolios in deficit"
prices=(ESH7=4810.00 ESM7=4855.00 ESU7=4900.00 NQH7=17184.50)
assert_output 3 'status +outside_band' call update_prices "${prices[@]}"
assert_output 0 applied call update_prices "${prices[@]}" --confirm
assert_output 0 '^2 in deficit' deficits
# Equity: 5500000 + 150 x 50 x (4810 - 6020) + 8500 on the yen. Requirement: 150 x 50 x 4810 x 8% + 257300.
assert_output 0 'MRX-HOUSE-01 +101 +-6709800.00 +-3566500.00 +3143300.00' deficits
assert_output 3 'status +insufficient_margin' call --as MRX adjust_collateral MRX-HOUSE-01 --amount -1.00

echo "# The client pays its margin call, which counts once although it is confirmed twice"
for _ in 1 2; do
    assert_output 0 'excess +105312.50' call adjust_collateral MRX-CLIENT-07 --amount 600000.00 --idempotency-key wire-4711
done

echo "# Its firm defaults: suspend it, port the client, auction the positions, and use the default fund"
assert_output 0 sequence client update 101 --roles firm,suspended
assert_output 3 suspended call --as MRX get_margin MRX-HOUSE-01
assert_output 0 'owner +102' call open_portfolio NTC-CLIENT-07 --owner NTC
assert_output 0 'destination_margin.excess +105312.50' call port_portfolio MRX-CLIENT-07 NTC-CLIENT-07
assert_output 0 applied call transfer_position MRX-HOUSE-01 NTC-HOUSE-01 --instrument ESH7 --quantity 150
assert_output 0 applied call close_out MRX-HOUSE-01 NTC-CLIENT-OMNI
assert_output 0 'excess +0.00' call adjust_collateral MRX-HOUSE-01 --amount 3566500.00

echo "# Roll out a model: restart each replica, as for a new build, and then put version 2 in force"
for replica in {0..9}; do
    kill "${process_ids[replica]}"
    wait "${process_ids[replica]}" || (($? == 128 + 15))
    assert_output 0 'requirement +5715550.00' call --as GSI get_margin GSI-HOUSE-01
    start_replica "$replica"
    wait_until_healthy
done
assert_output 0 sequence logic set 2
# Version 2 adds a tenth of the largest loss, which is 3214350 on crude oil.
assert_output 0 'requirement +6036985.00' call --as GSI get_margin GSI-HOUSE-01

echo "# Settle: the gains equal the losses, and the collateral is the morning's plus the two deposits"
assert_output 0 ': ([0-9.]+) of gains and \1 of losses' settle --id 1
assert_output 0 '^0 in deficit' deficits
assert_output 0 'as of request' export --output evening
last_sequence=$(sed -n 's/^sequence = //p' evening/manifest.toml)
assert_output 1 'omits .* idempotency keys' init --cluster next-day --import evening
assert_output 0 'collateral +64716500.50' init --cluster next-day --import evening --discard idempotency-keys,reservations

echo "# Audit: execute the whole day again from the morning's backup"
assert_output 0 "$last_sequence" archive --output archive --until-sequence "$last_sequence"
assert_output 0 'every outcome matches' audit --archive archive --backup morning --source-cluster cluster
assert_output 0 '"operation":"port_portfolio"' history --archive archive --portfolio NTC-CLIENT-07
echo "The day went as expected."
