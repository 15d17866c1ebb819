# prices-2: margins between several price updates mix two days

**Found by** a model review of release 0.5.

**Symptom.** 20,000 closing prices need nine requests, and the manual did not say what a margin between them means.

**Cause.** A payload has at most 64 KiB, and each `update_prices` takes effect by itself.

**Fix.** docs/margin.md says how to group the prices, when to pause trading, and how `price_version` identifies such a margin. One atomic update of any size would be a new feature.

**Test.** None, since no behavior changes.

**Cost.** None.
