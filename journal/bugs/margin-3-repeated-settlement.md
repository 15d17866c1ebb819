# margin-3, leads-6: a repeated `settle` started the next settlement

**Found by:** model testers of the margin service and of the leads.

**Symptom:** After a closed pipe, an interruption during the finish, or a delayed start, the next settlement opened, and the day's amounts
could not be printed any more.

**Cause:** A closed pipe counted as success, the advice lacked `--id`, `start_settlement` without an identifier meant "the next" whenever it
arrived, and the service kept only the latest amounts.

**Fix:** `settle` reads the identifier from the reply to `get_market`, always sends it, uses attempts of 1 s, fails on any write error, and
names `--id` in every error and before the finish. Reading the identifier from a checkpoint would have delayed the start while prices move.

No command can know that its reader has stored what it read. So from revision 3 the service also reports the latest 8 settlements.

**Test:** `settlement_stays_open_if_its_reader_has_exited`, `settle_names_its_settlement_and_can_be_repeated_after_the_next`
(margin/cli/tests/cluster). `latest_eight_settlements_can_be_reported` (margin/service/tests).

**Cost:** One more request per run, and up to 140 bytes per portfolio.
