# K26: no backup was written while an object was lost and a replica was down

**Found by** a model review, and recorded as the cost of [verified losses](../verified-loss.md).

**Symptom.** `selex backup` failed after its timeout and saved nothing, just when the remaining objects were most at risk.

**Cause.** A backup omits an object only once all replicas have searched for it. Without one of them, a loss cannot be told from a paused holder.

**Fix.** If 2f + 1 replicas answer without an object until the timeout, the command goes on, and saves the rest as `OUTPUT.incomplete-HEIGHT`. It still fails, calls nothing
lost and leaves `OUTPUT` absent. A further object that the same replicas lack is omitted at once, or thousands of them would each cost a timeout.

**Test.** `backup_saves_the_other_objects_if_some_are_missing_while_a_replica_is_away` (cli).

**Cost.** Each such failure leaves a directory of a backup's size. After the first timeout, it can also omit an object whose holders were only busy.
