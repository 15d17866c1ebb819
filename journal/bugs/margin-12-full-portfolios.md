# margin-12: `portfolio_full` for lots that net

**Found by:** a model tester of the margin service.

**Symptom:** An imported portfolio with 115,000 lots of one instrument took no trade, even after a close-out. An emptied portfolio took no
porting.

**Cause:** Netting kept imported lots for their identifiers, and the test for space counted records that netting would remove.

**Fix:** The import writes a large portfolio's identifiers to its trade table, so its lots net. From revision 3, a portfolio is full only if
it is after netting, and two sides' statuses follow the documented order. A portfolio that an earlier release imported still keeps its lots
for 24 hours.

**Test:** `many_imported_lots_net_and_keep_their_identifiers` (margin/csv/tests/round_trip.rs).
`lots_that_net_or_are_closed_do_not_fill_a_portfolio`, `full_seller_takes_precedence_over_the_margin_of_the_buyer` (margin/service/tests).

**Cost:** An order for a portfolio that is really full nets a copy of its lots.
