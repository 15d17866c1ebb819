#!/usr/bin/env bash
# Writes release-0.5.tar.gz with the binary of release 0.5 (commit 79a2c242).
# Usage: create_release_0_5.sh SELEX_BINARY
release=0.5 subnet=127.62.13 key_reuse_status=3 token_file=cluster/clients/clearing-house-0.token
restore_flags=(--accept-loss-after 0) load_flags=(--source-cluster first-cluster)

# Sends the requests whose outcome differs under revision 5.
send_release_operations() {
  local terms=(--currency USD --multiplier 1 --risk-class INDEX)
  call_operation 0 distant_listing list_instrument Z$round --type future --price 100 --expiry 2099-12-31 "${terms[@]}"
  call_operation 0 early_expiry expire_instruments Z$round=100
  call_operation 0 distant_reservation --as GSI reserve_margin A$round --order-id O-3 --instrument ES --quantity 1 --price 3000
  call_operation 3 keyed_forbidden_deposit --as prices --idempotency-key forbidden-$round adjust_collateral A$round --amount 1.00
  call_operation 3 keyed_unregistered_opening --idempotency-key unregistered-$round open_portfolio U$round --owner firm-60$round
}
source "$(dirname "$0")/create_rounds.sh"
