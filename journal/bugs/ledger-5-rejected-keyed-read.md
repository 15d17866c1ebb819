# ledger-5: the repeat of a rejected keyed read succeeded

**Found by** a model tester of the fix of [K28](K28-keys-in-another-firms-table.md).

**Symptom.** A keyed `check_order` for an unlisted instrument was rejected. After the listing, its repeat was answered.

**Cause.** That fix retained no read that the service rejected, so that a firm's denied reads would store nothing.

**Fix.** Only a read that `Service::is_access_denial` recognizes leaves its key unused. In the margin service that is a read of another firm's portfolio, which is thus
treated like a read of an absent one. Its repeat can still succeed if the caller has become the clearing house meanwhile.

**Test.** `rejected_read_is_retained_unless_access_is_denied`. The tables' model and the simulator's oracle again require every rejection to be retained.
