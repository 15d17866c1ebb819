# workers2-5: a late, correct patch was reported as wrong bytes

**Found by** a model tester of the workers.

**Symptom.** With slow disk reads on two replicas and short pauses of the others, a correct replica was demoted for `wrong object bytes`.

**Cause.** A patch is requested against the base on disk. After its timeout, the acquisition of that version takes the request over. One that was already running, and still loading its base, applied the response to an empty object, and took the mismatch as proof.

**Fix.** Taking a request over raises the acquisition's `first_fetch_id` beyond it, so its mismatch proves nothing. The other changes of an acquisition's base were read for the same mistake: each either does that too, or follows only requests for whole copies.

**Test.** `late_patch_is_not_wrong_for_an_acquisition_that_is_still_loading_its_base`.

**Cost.** A liar's response to such a request, or to an earlier one of that acquisition, is discarded without a report.
