# integrators-4: decimal points were assumed in a book with decimal commas

**Found by** a model tester of the integrations.

**Symptom.** The price `"99,125"` imported as 99125 and the multiplier `1.000` as 1, although the other files had decimal commas.

**Cause.** A comma-delimited file in which no number decides the mark was read with decimal points, whatever the other files showed.

**Fix.** Such a file's `99,125` is refused if another file has decimal commas. Its `1.000` is refused only if that file is comma-delimited too:
a vendor's prices with points beside a spreadsheet's file with semicolons are an ordinary book. An export's points are always decimal.

**Test.** `decimal_point_is_not_assumed_in_a_book_with_decimal_commas`.

**A related lead, unchanged.** Files with different `as_of` dates import together. Each value is as written, the service stores no such date, and the previous day's prices are ordinary.
