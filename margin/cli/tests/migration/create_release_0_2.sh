#!/usr/bin/env bash
# Writes release-0.2.tar.gz with the binary of release 0.2 (commit 1ece356).
# Usage: create_release_0_2.sh SELEX_BINARY
#
# The fixture has:
# - a backup and an archive that end at the first request;
# - an archive with every operation under logic versions 1 and 2;
# - a second backup and an export, both of the state at the archive's end;
# - a killed cluster with its history stores, whose agreement logs have every operation once more,
#   after the stable checkpoint;
# - the replies that the release gave.
# Its private keys protect nothing.
set -euo pipefail
binary=$(realpath "$1")
output=$(realpath "$(dirname "$0")")/release-0.2.tar.gz
cd "$(mktemp -d)"
export SELEX_CLUSTER=cluster SELEX_LOG=error
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; rm -r "$PWD"' EXIT

mkdir book replies
printf '%s\n' instrument,price,multiplier,currency,risk_class ES,6000,50,USD,INDEX NQ,21000,20,USD,TECH >book/prices.csv
{
  echo "risk_class,offset_group,price_band,$(seq -s, -f shock_%g 16)"
  for class in INDEX TECH; do echo "$class,EQUITY,10%,$(seq -s, -f %g%% -8 -1),$(seq -s, -f %g%% 8)"; done
} >book/scenarios.csv
echo portfolio,owner,collateral >book/portfolios.csv
echo portfolio,instrument,quantity,price,trade_id >book/positions.csv
for round in 1 2 3; do
  printf '%s\n' {A$round,D$round},GSI,1000000.00 B$round,MRX,1000000.00 C$round,NTC,1000000.00 >>book/portfolios.csv
  printf '%s\n' A$round,ES,2,5990,I-1 B$round,ES,-2,5990,I-1 C$round,NQ,1,20900,I-2 B$round,NQ,-1,20900,I-2 \
    D$round,ES,1,6000, D$round,ES,1,6000, >>book/positions.csv
done
for host in 1 2 3 4; do printf '[[replicas]]\ncoordinator = "127.62.10.%s"\n' $host; done >hosts.toml
"$binary" init --hosts hosts.toml --import book
# One round of operations must fit between two checkpoints.
sed -i 's/^checkpoint_interval_ms = .*/checkpoint_interval_ms = 5000/' cluster/cluster.toml
replica_ids=()
for replica in 0 1 2 3; do
  "$binary" load --replica $replica --import book >/dev/null
  "$binary" replica --replica $replica --core-count 1 --use-low-priority false &
  replica_ids+=($!)
done

# Usage: call_operation EXPECTED_EXIT_STATUS REPLY_NAME ARGUMENT...
call_operation() {
  local status=0
  "$binary" call --json --timeout 60 "${@:3}" >"replies/$2_$round.json" || status=$?
  [[ $status == "$1" ]] || { echo "${*:3}: exit status $status, expected $1" >&2 && exit 1; }
}

# Sends every operation, on the portfolios of $round. Later releases refuse several of them.
send_operations() {
  local a=A$round b=B$round c=C$round d=D$round e=E$round es=(--instrument ES --quantity)
  call_operation 0 keyed_prices --idempotency-key prices-$round update_prices ES=60${round}0
  call_operation 3 prices_outside_band update_prices ES=9000
  call_operation 0 confirmed_prices update_prices NQ=2${round}500 --confirm
  call_operation 0 keyed_deposit --idempotency-key deposit-$round adjust_collateral $a --amount 500.00
  call_operation 3 keyed_rejection --as GSI --idempotency-key rejection-$round adjust_collateral $a --amount -2000000.00
  call_operation 3 keyed_error --as GSI --idempotency-key error-$round adjust_collateral $b --amount -1.00
  call_operation 0 keyed_opening --as NTC --idempotency-key opening-$round open_portfolio $e
  call_operation 0 order --as GSI check_order $a "${es[@]}" 1 --price 600000
  call_operation 0 firm_purchase --as GSI book_trade $a --trade-id T-1 "${es[@]}" 1 --price 6000
  call_operation 0 firm_sale --as GSI book_trade $a --trade-id T-2 "${es[@]}" -1 --price 606000
  call_operation 3 large_trade --as GSI book_trade $a --trade-id T-3 "${es[@]}" 9000 --price 6000
  call_operation 0 house_reservation reserve_margin $a --order-id O-1 "${es[@]}" 1
  call_operation 0 firm_release --as GSI release_margin $a --order-id O-1
  call_operation 0 reservation --as MRX reserve_margin $b --order-id O-2 "${es[@]}" 3 --price 6000
  call_operation 0 fill clear_trade $b $c --trade-id T-4 "${es[@]}" 3 --price 6000 --buyer-order-id O-2
  call_operation 0 repeated_reservation --as MRX reserve_margin $b --order-id O-2 "${es[@]}" 3 --price 6000 --duration-ms 3600000
  call_operation 0 trade_outside_band clear_trade $b $c --trade-id T-5 "${es[@]}" 1 --price 9000
  call_operation 0 cancellation cancel_trade $b --trade-id T-5 --counterparty $c
  call_operation 0 correction correct_trade $b --trade-id T-4 --counterparty $c --quantity 2 --price 5999.75
  call_operation 0 imported_cancellation cancel_trade $a --trade-id I-1
  call_operation 0 transfer --as GSI transfer_position $d $a "${es[@]}" 1
  call_operation 0 settlement settle_portfolio $a
  call_operation 0 withdrawal --as GSI adjust_collateral $a --amount -20000000.00
  call_operation 0 porting port_portfolio $c $e
  call_operation 0 ported_cancellation cancel_trade $c --trade-id I-2
  call_operation 0 close_out close_out $d
  call_operation 0 short_scenarios set_scenarios TECH --shocks-bp -1${round}00,1${round}00 --offset-group EQUITY
  call_operation 0 keyed_listing --idempotency-key listing-$round list_instrument YM$round --type future \
    --currency USD --price 44000 --multiplier 5 --risk-class INDEX
  call_operation 0 price_floor set_price_floor YM$round --price-floor 45000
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

round=0
call_operation 0 first get_market
"$binary" backup --output backup
"$binary" archive --output archive --until-sequence 1
cp -a archive first-archive
round=1
send_operations
"$binary" client add 500 --new-key-file firm-500.key
"$binary" client update 500 --roles firm,reduce_only
"$binary" client revoke 500
"$binary" logic set 2
round=2
send_operations
"$binary" export --output export
"$binary" backup --output last-backup
"$binary" archive --output archive --until-sequence "$(get_sequence positions_E_2)"

# A checkpoint has just become stable when this backup ends.
round=3
call_operation 0 first get_market
"$binary" backup --output unused-backup
send_operations
kill -KILL "${replica_ids[@]}"
wait || true
cp -a cluster copy
checkpoint_count=$("$binary" migrate --cluster copy | tee /dev/stderr | grep -c " at sequence $(get_sequence first_3)\$" || true)
[[ $checkpoint_count == 4 ]] || { echo "a checkpoint covers a part of the last round; run again" >&2 && exit 1; }
tar --sparse --owner=0 --group=0 -czf "$output" first-archive archive backup last-backup cluster export firm-500.key replies
