# leads-2: status hid a closed admission

**Found by** a model tester of open leads.

**Symptom.** With the checkpoint backlog at 100%, every call expired, while status said "Serving" and `/readyz` gave 200.

**Cause.** A closed window pools almost nothing. The monitor counted each moment with an empty pool as progress, also after an expiry.

**Fix.** A backlog at its limit for 2 s is an outage of its own, `checkpoint_backlog`, and refusals during a shorter closure are overload. Only a finished request, or a whole second without a waiting one, ends a stall.

**Test.** `closed_admission_is_an_outage_even_if_no_request_waits`, `expiry_of_a_pooled_request_is_no_progress` (protocol).

**Cost.** None.
