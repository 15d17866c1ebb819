# tools-7: one busy portfolio kept a settlement from finishing

**Found by** a model tester of the operator's tools.

**Symptom.** With 200 callers writing one portfolio, `selex settle` stayed at 99 of 100 reports, although most execution threads were idle.

**Cause.** Normal requests kept the object's chain at 60 ms, and a request with a low priority needs it below 14 ms. Such requests are visited last,
so they cannot reserve an object.

**Fix.** An overdue request with a low priority joins a full chain, unless another one writes its objects. It gets the normal window if no other is
uncertified. So normal requests keep most of the object.

Overdue first meant a wait of 1 s, and the tester's case still failed: a sweep's attempts last only 1 s. A request is now also overdue once it is
urgent. That also lets a short attempt of a normal request reserve its objects.

**Test.** `busy_object_does_not_starve_a_request_with_a_low_priority` and
`backlog_with_a_low_priority_leaves_most_of_a_busy_object_to_normal_requests`.

**Cost.** A busy object's chain can hold one write with a low priority beyond the window.
