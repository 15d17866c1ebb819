#!/usr/bin/env bash
# Writes release-0.4.tar.gz with the binary of release 0.4 (commit efa2f449).
# Usage: create_release_0_4.sh SELEX_BINARY
release=0.4 subnet=127.62.12 key_reuse_status=3

# Sends the requests whose outcome differs in later releases.
send_release_operations() {
  local firm=60$round limited=70$round
  # A firm that is registered later inherits a funded portfolio.
  call_operation 0 unregistered_opening --idempotency-key unregistered-$round open_portfolio U$round --owner id:$firm
  call_operation 0 unregistered_deposit adjust_collateral U$round --amount 100.00
  call_operation 0 ownerless_opening open_portfolio V$round --owner id:80$round
  "$binary" client add $firm --new-key-file first-$firm.key
  call_operation 0 inherited_withdrawal --key-file first-$firm.key adjust_collateral U$round --amount -40.00
  # A new key lifts the revocation.
  "$binary" client revoke $firm
  "$binary" client rekey $firm --new-key-file firm-$firm.key
  call_operation 0 rekeyed_withdrawal --key-file firm-$firm.key adjust_collateral U$round --amount -10.00
  # An opening that its idempotency key rejects uses the rest of the quota.
  "$binary" client add $limited --object-quota 2 --new-key-file firm-$limited.key
  call_operation 0 limited_opening --key-file firm-$limited.key --idempotency-key limited open_portfolio Q$round
  call_operation 3 conflicting_opening --key-file firm-$limited.key --idempotency-key limited open_portfolio R$round
  call_operation 3 opening_above_quota --key-file firm-$limited.key open_portfolio S$round
  call_operation 3 keyed_denied_read --as GSI --idempotency-key denied-$round get_margin B$round
}
source "$(dirname "$0")/create_rounds.sh"
