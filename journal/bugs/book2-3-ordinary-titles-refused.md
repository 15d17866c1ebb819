# book2-3: ordinary titles were refused

**Found by** a model tester of the book's import. It was a regression of [firms-1](firms-1-scale-beside-a-currency.md).

**Symptom.** `Base currency: USD`, `Prices T-1 close` and titles with a firm's name or a weekday were refused, and the error did not print the title.

**Cause.** Every word of a title with a currency had to be known, and letters of dates counted as scales.

**Fix.** A word must be known only where a scale could stand: beside the unit, after `in`, or first in brackets. Notations such as `T-1`, `8th` and `b/f`, and an author's
name, are no units. `MN` and `TN` need a context. Each error prints the title.

**Test.** `title_with_a_scale_or_another_currency_is_refused` (margin/csv/tests).

**Cost.** An unlisted word for a scale is missed elsewhere in a title. `Carrowmere (USD)` is still refused, since it looks like `Tusental (SEK)`.
