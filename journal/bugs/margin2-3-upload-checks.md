# margin2-3, margin2-4, arrays-3: an upload was not compared with the cluster

**Found by** a model tester of the margin service and its files.

**Symptom.** Arrays in another unit activated, and every portfolio request failed (margin2-3). An omitted option stopped its holders without a message (the upload of margin2-4).
An upload named `risk-arrays`, or under logic version 1, reported success and changed no margin (arrays-3).

**Cause.** `check_dataset` sees only the settings, which lack the unit in an upgraded book or one in minor units.

**Fix.** `selex-margin-upload` compares the file with the market data and the logic version first. See [the design](../checking-risk-arrays.md).

**Test.** `upload_in_another_unit_or_without_effect_is_refused`, `gateway_converts_risk_arrays_and_a_bad_file_changes_nothing`.

**Cost.** An upload waits for the next stable checkpoint, and holds the file in memory. Clients of release 0.5 do not check.
