# reserve-3: ordinary titles were refused

**Found by** a model tester of recent fixes, as a regression of [admin-1](admin-1-scaled-titles-accepted-again.md).

**Symptom.** `Balances for members A and B`, `Portfolio P-1000` and `Tenth Street Capital` were refused as scales.

**Cause.** A last letter was an identifier only after seven nouns, and `-1000` only after a code of several capitals. `tenth` counted in the singular.

**Fix.** A last letter counts as a scale only after punctuation, `is` or `are`. `-1000` counts only after a plain word or one for a factor.

**Test.** `title_with_a_scale_or_another_currency_is_refused`.
