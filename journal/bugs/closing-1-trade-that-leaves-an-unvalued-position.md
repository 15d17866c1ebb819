# closing-1: a trade that leaves a position without a risk array is an error

**Found by** the model that fixed [margin2-4](margin2-4-closing-trade.md).

**Symptom.** A firm cannot close a part of an option that has no risk array, or one of two such options. Nor can a counterparty take the option. The error is "option C has no risk array".

**Cause.** The trade's reply needs the margin after it, which is unknown. A client of 0.5 cannot decode a reply without one.

**Open.** One trade whose legs close all such positions works, and so does `close_out`.

**Expected to fail:** `firm_closes_a_part_of_an_option_without_an_array` (margin service).
