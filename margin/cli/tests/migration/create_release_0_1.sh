#!/usr/bin/env bash
# Writes release-0.1.tar.gz with the binary of release 0.1 (commit 62c9c6a).
# Usage: create_release_0_1.sh SELEX_BINARY
#
# The fixture has a killed cluster whose replicas are at different checkpoints and have requests past
# them, a backup, an archive, an export, a gateway's keys, and the replies that the release gave.
# Its private keys protect nothing.
set -euo pipefail
binary=$(realpath "$1")
output=$(realpath "$(dirname "$0")")/release-0.1.tar.gz
cd "$(mktemp -d)"
export SELEX_CLUSTER=cluster
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; rm -r "$PWD"' EXIT

mkdir book replies
printf '%s\n' portfolio,owner,collateral 1,100,2500000 2,100,400000 3,101,90000000 >book/portfolios.csv
printf '%s\n' instrument,price 0,10250 1,24875 2,402 >book/prices.csv
printf '%s\n' portfolio,instrument,quantity,price,trade_id 1,0,1200,10150,9001 1,1,-300,24900,9002 \
  2,2,5000,410, 3,0,-45000,10300,77 3,2,180000,395,78 >book/positions.csv
for host in 1 2 3 4; do printf '[[replicas]]\ncoordinator = "127.62.9.%s"\n' $host; done >hosts.toml
"$binary" init --hosts hosts.toml --import book
replica_ids=()
for replica in 0 1 2 3; do
  "$binary" load --replica $replica --import book
  "$binary" replica --replica $replica --core-count 1 --use-idle-priority false &
  replica_ids+=($!)
done
call() { "$binary" call --json --timeout 60 "${@:2}" >"replies/$1.json"; }

call first get_margin 1
"$binary" archive --output archive &
archiver_id=$!
sleep 3
"$binary" backup --output backup
call firm_deposit --as firm-100 adjust_collateral 2 --amount 5000
call first_trade --as firm-100 book_trade 1 --trade-id 9100 --instrument 0 --quantity 10 --price 9000
call first_prices update_prices 0=10000 2=410
call opening --as firm-101 open_portfolio 4
call transfer transfer_position 3 1 --instrument 2 --quantity 100
"$binary" client add 500 --new-key-file firm-500.key
"$binary" client revoke 500
"$binary" export --output export
sleep 2
kill -INT $archiver_id
wait $archiver_id || true

"$binary" gateway --key-file cluster/clients/clearing-house-1.key --listen 127.62.9.1:8470 \
  --state-directory gateway --retention 3000000000 &
kill -KILL "${replica_ids[3]}"
call second_trade --as firm-100 book_trade 1 --trade-id 9101 --instrument 1 --quantity 5 --price 24000
sleep 3
curl --fail --silent --noproxy '*' 127.62.9.1:8470/v1/call -H 'Content-Type: application/json' \
  -H 'Idempotency-Key: deposit-17' -d '{"operation": "adjust_collateral", "portfolio": 3, "amount": 1000}' \
  >replies/keyed_deposit.json

# Repeats until no checkpoint covers the last requests. Only release 0.1 lets a firm deposit.
for attempt in 1 2 3 4 5; do
  call last_deposit --as firm-100 adjust_collateral 1 --amount 70000
  call last_prices update_prices 0=$((9900 + attempt))
  call last_trade --as firm-100 book_trade 1 --trade-id $((9200 + attempt)) --instrument 2 --quantity 7 --price 1
  for portfolio in 1 2 3; do
    call margin_$portfolio get_margin $portfolio
    call positions_$portfolio get_positions $portfolio
  done
  kill -STOP "${replica_ids[@]:0:3}"
  last_deposit=$(grep -o '"sequence":[0-9]*' replies/last_deposit.json | cut -d: -f2)
  checkpoint_time=$(stat -c %.3Y cluster/replica-[012]/data/checkpoints/*.journal | sort | tail -1)
  if [[ $checkpoint_time < $(stat -c %.3Y replies/last_deposit.json) ]]; then
    kill -KILL $(jobs -p) 2>/dev/null || true
    wait || true
    echo "no checkpoint covers request $last_deposit"
    tar --sparse --owner=0 --group=0 -czf "$output" archive backup cluster export firm-500.key gateway replies
    exit
  fi
  kill -CONT "${replica_ids[@]:0:3}"
done
echo "a checkpoint followed the last requests in each attempt" >&2
exit 1
