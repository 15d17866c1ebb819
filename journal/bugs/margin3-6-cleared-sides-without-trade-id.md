# margin3-6: two long sides without a `trade_id` were imported

**Found by** a model tester of the import and of uploads.

**Symptom.** The book had a net position in cleared lots.

**Cause.** Only lots with a `trade_id` were matched.

**Fix.** Lots without one must sum to 0 for each pair of portfolios, instrument and price.

**Test.** `cleared_lots_without_a_trade_id_must_offset_each_other`.

**Cost.** Those lots are sorted twice.
