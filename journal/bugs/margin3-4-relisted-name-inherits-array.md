# margin3-4: a name that was listed again got the expired contract's array of zeros

**Found by** a model tester of the import and of uploads.

**Symptom.** 1,000 futures cleared with a requirement of 0.00.

**Cause.** Arrays are found by name, and the rows of expired instruments were not checked.

**Fix.** Such a row needs confirmation if it has no gain, or is too small for its linear instrument.

**Test.** `array_of_an_expired_instrument_must_suit_a_later_listing`.

**Cost.** A file must omit such rows.

**Open.** If no upload follows the expiry in the eight settlements before the removal, a new listing uses the old array. The plan of `list_instrument` cannot read the dataset, and an array names no contract terms. `name_that_is_listed_again_without_an_upload_has_no_array` is an expected failure.
