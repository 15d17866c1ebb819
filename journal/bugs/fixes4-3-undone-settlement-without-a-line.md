# fixes4-3: a confirmed finish undoes a portfolio's settlement without a line in its feed

**Found by** a model tester of the fix of [feeds-1](feeds-1-settlement-without-a-line.md). Open, without a test.

**Symptom.** The clearing house confirmed `finish_settlement` although a portfolio was not reported. That portfolio's collateral returned from 950,000.00 to 900,000.00, and its feed had no line.

**Cause.** The finish discards the settlement's prices, so reads no longer apply them. `describe_shared_change` describes only the start.

**Possible fix.** Give every feed a line for a confirmed finish too.
