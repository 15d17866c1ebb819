# leads-9: a keyed repeat by object number got a conflict

**Found by:** a model tester that followed up leads.

**Symptom:** An applied deposit's repeat got 409.

**Cause:** The canonical form kept the portfolio's notation.

**Fix:** From revision 3, it has the object's number. `Service::canonicalize_for_revision` gives the earlier form, so the keys of release
0.3 still match.

**Test:** `keyed_repeat_may_name_its_portfolio_by_its_object` (margin/service/tests).

**Cost:** None.
