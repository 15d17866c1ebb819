# check2-1: the independent check failed on a fill that `selex call` rejected

**Found by** a model that ran the full check on 71be9ed2: `run.py stop_ordering --seed 1` reported a contradiction.

**Cause.** The check was outdated. Under revision 5, a fill is an error if it matches only another open order. The recorder assumed that no request of `selex call` is rejected,
since that command prints a rejection without its sequence number. Both messages in the record were equal. The runs of `test_cluster.py` could fail in the same way, at random.

**Fix.** After such a rejection, the recorder repeats the idempotency key through Python, and requires the same message. The checker then requires that the model rejects the command's own record,
as for any keyed call whose first rejection was lost. The traffic is unchanged.

**Test.** `stop_ordering` with seed 1 passes, and so did a run that sent every fill through the command, and had one rejected.
