# admin-1: titles with a scale imported unscaled again

**Found by** a model tester of the operator's tools, as a regression of [repeats-2](repeats-2-ordinary-titles.md).

**Symptom.** Ten titles imported unscaled, such as `2 decimals implied`, `Amounts: x-1000`, `All amounts are K` and `Bedragen in miljoenen`.

**Cause.** The exceptions for ordinary titles were wider than their reasons: any long ending, any word before `-1000`, any last letter.

**Fix.** Each exception needs evidence: a proper name, a word before `-1000` that names no factor, or a letter that continues a phrase. `implied` counts anywhere in the title, and `hundred` is a stem.
[interfaces-2](interfaces-2-further-scales.md) remains.

**Test.** `title_with_a_scale_or_another_currency_is_refused`.
