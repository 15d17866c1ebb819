# margin5-11: arrays in `risk_arrays.txt` were left out

**Found by** a model tester of margins.

**Symptom.** The book imported with logic version 1 and a lower requirement, without a message.

**Cause.** Only unread `.csv` files were listed.

**Fix.** A book without arrays is refused if it has `risk_arrays` with any other extension. Every other unread file gets the warning, unless it is hidden.

**Test.** `arrays_with_another_extension_are_not_left_out`.

**Cost.** A file such as `risk_arrays.csv.bak` must be removed from a book without arrays.
