# commands-8: the codec accepted numbers that are not JSON

**Found by** a model tester, as an untried lead.

**Symptom.** `selex codec` encoded `01.5`, `00e1` and `1.e2`, with their evident values. The gateway refused `01.5`.

**Cause.** The normalization rewrote whatever Rust parses as a float, before the JSON parser saw it.

**Fix.** It leaves such a token to the parser.

**Test.** `normalization_does_not_repair_a_malformed_number`.
