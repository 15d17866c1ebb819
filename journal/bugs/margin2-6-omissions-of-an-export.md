# margin2-6, export-3: an export dropped state silently

**Found by** a model tester of the margin service and its files.

**Symptom.** A trade in a removed instrument lost its legs or its identifier, and an export without instruments did not import (margin2-6). Filled orders and a client's further keys were omitted without a note (export-3).

**Cause.** Such lots and entries had no name to write, and `Omissions` knew only open orders.

**Fix.** They name `#removed`, for which the import adds one removed slot. `settlements_since_expiry` keeps the time of each removal. A filled order counts as a reservation, and `additional-keys` is a third omission.

**Test.** `shuffled_export_answers_the_next_days_as_its_source`, `export_without_instruments_imports`, `export_names_the_filled_orders_and_the_keys_that_it_omits`.

**Cost.** `--discard` is needed more often. An export of release 0.5 does not say whether it had further keys.
