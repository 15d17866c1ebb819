# shellcheck shell=bash
# The steps that the scripts of releases 0.3 to 0.5 share. It needs curl. The script that sources it
# gets the release's binary as $1, and defines `release`, `subnet`, `key_reuse_status` and
# `send_release_operations`. From 0.5 on, it also defines `restore_flags`, `load_flags` and `token_file`.
#
# The fixture has the same parts as that of release 0.2. In addition:
# - portfolio G has 7,000 keyed deposits of 1.00, so its table has several nodes;
# - each round of operations finishes the previous settlement early, and leaves its own open.
# Its private keys protect nothing.
set -euo pipefail
binary=$(realpath "$1")
output=$(realpath "$(dirname "$0")")/release-$release.tar.gz
cd "$(mktemp -d)"
export SELEX_CLUSTER=cluster SELEX_LOG=error
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; rm -r "$PWD"' EXIT

mkdir book replies
printf '%s\n' instrument,price,multiplier,currency,risk_class ES,6000,50,USD,INDEX NQ,21000,20,USD,TECH >book/prices.csv
{
  echo "risk_class,offset_group,price_band,$(seq -s, -f shock_%g 16)"
  for class in INDEX TECH; do echo "$class,EQUITY,10%,$(seq -s, -f %g%% -8 -1),$(seq -s, -f %g%% 8)"; done
} >book/scenarios.csv
printf '%s\n' portfolio,owner,collateral G,GSI,0.00 >book/portfolios.csv
echo portfolio,instrument,quantity,price,trade_id >book/positions.csv
for round in 1 2 3; do
  printf '%s\n' {A$round,D$round}",GSI,1000000.00" B$round,MRX,1000000.00 C$round,NTC,1000000.00 >>book/portfolios.csv
  printf '%s\n' A$round,ES,2,5990,I-1 B$round,ES,-2,5990,I-1 C$round,NQ,1,20900,I-2 D$round,NQ,-1,20900,I-2 >>book/positions.csv
done
for host in 1 2 3 4; do printf '[[replicas]]\ncoordinator = "%s.%s"\n' "$subnet" $host; done >hosts.toml

# Usage: start_replicas LOAD_ARGUMENT...
start_replicas() {
  for replica in 0 1 2 3; do
    "$binary" load --replica $replica "$@" >/dev/null
    "$binary" replica --replica $replica --core-count 1 --use-low-priority false &
  done
}
kill_processes() {
  kill -KILL $(jobs -p)
  wait || true
}

# Usage: send_deposits FIRST_KEY_NUMBER LAST_KEY_NUMBER
send_deposits() {
  local token=${token_file:+$(cat "$token_file")}
  for number in $(seq "$1" "$2"); do
    ((number == $1)) || echo next
    printf '%s\n' 'url = http://127.0.0.1:8470/v1/call' fail "header = \"Idempotency-Key: grown-$number\"" \
      ${token:+"oauth2-bearer = $token"} 'json = {"operation":"adjust_collateral","portfolio":"G","amount":"1.00"}'
  done | curl --no-progress-meter --fail-early --parallel --config - >/dev/null
}

# The table grows in another cluster, so that the fixture lacks the history of those requests.
"$binary" init --hosts hosts.toml --import book
start_replicas --import book
"$binary" gateway --key-file cluster/clients/clearing-house-0.key &
"$binary" call --timeout 60 get_market >/dev/null
send_deposits 1 6900
"$binary" backup --output full-node-backup
send_deposits 6901 7000
"$binary" backup --output grown-backup
kill_processes
mv cluster first-cluster
"$binary" restore --backup grown-backup --source-cluster first-cluster --hosts hosts.toml "${restore_flags[@]}"
# One round of operations must fit between two checkpoints.
sed -i 's/^checkpoint_interval_ms = .*/checkpoint_interval_ms = 8000/' cluster/cluster.toml
start_replicas --backup grown-backup "${load_flags[@]}"

# Usage: call_operation EXPECTED_EXIT_STATUS REPLY_NAME ARGUMENT...
call_operation() {
  local status=0
  "$binary" call --json --timeout 60 "${@:3}" >"replies/$2_$round.json" || status=$?
  [[ $status == "$1" ]] || { echo "${*:3}: exit status $status, expected $1" >&2 && exit 1; }
}

# Sends every operation, on the portfolios of $round. Later releases refuse several of them.
send_operations() {
  local a=A$round b=B$round c=C$round d=D$round e=E$round es=(--instrument ES --quantity)
  ((round == 1)) || call_operation 0 early_finish finish_settlement --settlement-id $((round - 1))
  call_operation 0 keyed_prices --idempotency-key prices-$round update_prices ES=60${round}0
  call_operation 0 keyed_deposit --idempotency-key deposit-$round adjust_collateral $a --amount 500.00
  call_operation "$key_reuse_status" keyed_reuse --idempotency-key deposit-$round adjust_collateral $b --amount 500.00
  call_operation 3 keyed_rejection --as GSI --idempotency-key rejection-$round adjust_collateral $a --amount -2000000.00
  call_operation 3 keyed_error --as GSI --idempotency-key error-$round adjust_collateral $b --amount -1.00
  call_operation 3 keyed_absence --idempotency-key absence-$round adjust_collateral $e --amount 1.00
  call_operation 0 keyed_read --as GSI --idempotency-key read-$round get_margin $a
  call_operation 3 denied_opening --as prices open_portfolio F$round
  call_operation 0 keyed_opening --as NTC --idempotency-key opening-$round open_portfolio $e
  call_operation 0 order --as GSI check_order $a "${es[@]}" 1
  call_operation 0 outside_trade book_trade $a --trade-id T-1 "${es[@]}" 1 --price 6000
  call_operation 0 house_reservation reserve_margin $a --order-id O-1 "${es[@]}" 1
  call_operation 0 release release_margin $a --order-id O-1
  call_operation 0 reservation --as MRX reserve_margin $b --order-id O-2 "${es[@]}" 4 --price 6000 --duration-ms 3600000
  call_operation 0 fill clear_trade $b $c --trade-id T-4 "${es[@]}" 3 --price 6000 --buyer-order-id O-2
  call_operation 0 confirmed_trade clear_trade $b $c --trade-id T-5 "${es[@]}" 1 --price 9000 --confirm
  call_operation 0 cancellation cancel_trade $b --trade-id T-5 --counterparty $c
  call_operation 0 correction correct_trade $b --trade-id T-4 --counterparty $c --quantity 2 --price 5999.75
  call_operation 0 imported_cancellation cancel_trade $a --trade-id I-1 --counterparty $b
  call_operation 0 transfer --as GSI transfer_position $a $d "${es[@]}" 1
  call_operation 0 settlement settle_portfolio $a
  call_operation 0 porting port_portfolio $c $e
  call_operation 0 close_out close_out $d $e
  call_operation 0 scenarios set_scenarios TECH --shocks-bp -1${round}00,1${round}00 --offset-group GROUP$round --price-band-bp 1000
  call_operation 0 keyed_listing --idempotency-key listing-$round list_instrument YM$round --type future \
    --currency USD --price 44000 --multiplier 5 --risk-class INDEX
  call_operation 0 price_floor set_price_floor YM$round --price-floor 45000
  call_operation 0 start start_settlement --settlement-id $round
  call_operation 0 report report_settlement $a --settlement-id $round
  call_operation 0 later_prices update_prices NQ=21${round}00
  call_operation 0 later_deposit adjust_collateral $b --amount 1.00
  send_release_operations
  call_operation 0 instrument get_instrument YM$round
  call_operation 0 market get_market
  call_operation 0 trade get_trade $b --trade-id T-5
  call_operation 0 group_margin get_group_margin $a $b $c $d $e
  for portfolio in A B C D E; do
    call_operation 0 margin_$portfolio get_margin $portfolio$round
    call_operation 0 positions_$portfolio get_positions $portfolio$round
  done
}
get_sequence() { grep -o '"sequence":[0-9]*' "replies/$1.json" | cut -d: -f2; }

# Without --min-sequence, release 0.4 orders a request of its own, which moves the checkpoint.
# Usage: write_checkpoint COMMAND OUTPUT_DIRECTORY LAST_REPLY_NAME
write_checkpoint() { "$binary" "$1" --output "$2" --min-sequence "$(get_sequence "$3")"; }

round=0
call_operation 0 first get_market
write_checkpoint backup backup first_0
# This creates an empty archive that starts after the request, and fails because it lacks that one.
"$binary" archive --output archive --until-sequence "$(get_sequence first_0)" || [[ -d archive ]]
cp -a archive first-archive
round=1
send_operations
"$binary" client add 500 --new-key-file firm-500.key
"$binary" client revoke 500
"$binary" logic set 2
round=2
send_operations
write_checkpoint export export positions_E_2
write_checkpoint backup last-backup positions_E_2
"$binary" archive --output archive --until-sequence "$(get_sequence positions_E_2)"

# A checkpoint has just become stable when this backup ends.
round=3
call_operation 0 first get_market
write_checkpoint backup unused-backup first_3
send_operations
kill_processes
cp -a cluster copy
checkpoint_count=$("$binary" migrate --cluster copy | tee /dev/stderr | grep -c " at sequence $(get_sequence first_3)\$" || true)
[[ $checkpoint_count == 4 ]] || { echo "a checkpoint covers a part of the last round; run again" >&2 && exit 1; }
tar --sparse --owner=0 --group=0 -czf "$output" first-archive archive backup last-backup cluster export ./*.key replies
