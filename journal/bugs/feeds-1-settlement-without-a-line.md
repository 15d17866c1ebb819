# feeds-1: a settlement changed collateral without a line in the feed

**Found by** a model review of release 0.5, without a script. It was then reproduced on that release's binary.

**Symptom.** A firm that read its collateral after a settlement's start, and then added the `amount` of the report's line, counted it twice.

**Cause.** The start changes every portfolio but names none, and a description needed an owner. The report looked like `settle_portfolio`, which changes the collateral at its own position.

**Fix.** `Service::describe_shared_change` gives one line to all clients. From revision 5 the start has such a line, and it and each report have the `settlement_id`.
The start cannot list amounts, since it reads no portfolio. Removing `amount` from a report would break the firms that add amounts from before the start, and are right to.

**Test.** `every_firm_sees_the_start_of_a_settlement_once_among_its_own_changes` and `feed_has_the_start_and_ties_each_report_to_it_from_revision_5`.

**Cost.** A feed has a new operation, with an empty `portfolios`. A program that reads after a start must still skip that settlement's `amount`, or use `margin.collateral`.
