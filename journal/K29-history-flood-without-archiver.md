# K29: without an archiver, one client can push out everyone's history (open)

**Found by** a model tester, from the documents.

**Symptom.** In the simulator, 12 s of large requests from one client released another client's record within its retention. A feed that lags that far fails with an error.

**Cause.** The running hash covers whole records, so they are released only oldest first. A client's share applies only to what an archiver lacks.

**Not fixed.** These options were considered, and none was built.

| Option | Why not |
|---|---|
| The same share without an archiver | Nothing frees a share but the retention. A price feed or a clearing house that writes a quarter of a full history would be refused for hours |
| A share for large or rejected requests only | Small or valid requests displace the history too |
| Release single records | It needs a running hash over digests, which changes every checkpoint's root and the archive's format |

**Test.** `one_client_cannot_displace_the_records_of_others_without_an_archiver` is expected to fail.
