# runbooks-1: a restore without the market data reported success

**Found by** a model tester of the operator's tools.

**Symptom.** A backup outlasted its lease while a price changed, and saved all other objects. `restore --omit-lost-objects` succeeded, and the new cluster rejected every operation and could not be exported.

**Cause.** Any object could be omitted. Lots refer to instruments by index, so no operation can create the market data again.

**Fix.** An application lists the objects that it cannot do without, and `selex restore` refuses a state that lacks one before it creates anything. Refusing every
shared object would keep another service from restoring the rest of its data.

**Test.** `restore_omits_no_market_data`.
