# repeats-2: ordinary titles were refused again

**Found by** a model tester of recent fixes, as a regression of [interfaces-2](interfaces-2-further-scales.md).

**Symptom.** `Balances in USD as of close of business`, `Collateral for Firm B` and `Account HOUSE-1000` were refused.

**Cause.** Any unknown word in lower case after a unit counted as a scale. So did a last letter, the end of an identifier, and any word that starts with a stem.

**Fix.** The first rule is undone, and the others exclude those cases.

**Test.** `title_with_a_scale_or_another_currency_is_refused`.
