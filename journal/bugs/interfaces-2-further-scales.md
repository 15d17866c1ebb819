# interfaces-2: further scales imported unscaled

**Found by** a model tester of the interfaces.

**Symptom.** Files with the titles `USD/000`, `Collateral ×100` or `Beträge in Tausenden` imported unscaled. So did one with `All amounts in thousands` in its header row, over an empty column.

**Cause.** `/` and `-` counted as part of a number, scale words had to match exactly, and only rows above the header were checked.

**Fix.** Those signs and `×` are operators, and scale words match by their stem. The name of an unknown column is checked like a title if it only states a unit.

**Tests.** `title_with_a_scale_or_another_currency_is_refused`, `unit_over_an_empty_column_is_checked_like_a_title`.

**What remains.** A title without a known unit or scale word is skipped. To the import, `Summat tuhansina` and a firm's name are both two unknown words, so any rule refuses both or neither.
Refusing unknown words was tried for titles with a currency, and [refused ordinary files](book2-3-ordinary-titles-refused.md). So did [refusing only those in lower case](repeats-2-ordinary-titles.md). `title_with_a_scale_in_any_language_is_refused` is expected to fail.
