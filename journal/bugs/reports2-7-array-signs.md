# reports2-7: arrays with SPAN's sign, or only zeros, were accepted

**Found by** a model tester of bug reports of similar systems.

**Symptom.** A short put needed 2,925.00 instead of 37,365.00, or nothing.

**Cause.** Only the presence of a row was checked.

**Fix.** `compare_arrays` checks each array against its instrument, for an import and an upload. See [the design](../checking-risk-arrays.md).

**Test.** `array_that_contradicts_its_instrument_needs_confirmation`, `gateway_converts_risk_arrays_and_a_bad_file_changes_nothing`.

**Cost.** A right file with such a row, such as zeros for a far option, needs a flag. A reversed sign does not show in futures, or in options that are deep in the money.
