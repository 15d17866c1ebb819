# margin5-7: arrays with cut columns replaced complete ones

**Found by** a model tester of margins.

**Symptom.** 1,022 of 2,500 scenarios lowered a requirement from 691,222.88 to 350,787.75, without a warning.

**Cause.** The numbers of scenarios were compared only to keep a named `tail_count`.

**Fix.** Fewer scenarios need confirmation, in an upload and in an export's new arrays. That holds with a named count too, since a daily script always names it.

**Test.** `upload_with_fewer_scenarios_needs_confirmation`, `arrays_with_fewer_scenarios_than_those_of_an_export_need_confirmation`.

**Cost.** An unconfirmed upload always reads the active version's first chunk. A history that shrinks by a day needs confirmation. An export of 0.5 has no count to compare.
