# reports2-9: a fragment or a gzip stream became the dataset

**Found by** a model tester who followed other projects' bug reports.

**Symptom.** `curl -T FILE -C 600`, or `Content-Encoding: gzip`, got 200, and the bytes as sent were activated.

**Cause.** No route read the headers that change the meaning of a body.

**Fix.** One layer refuses a range, a content coding, a transfer coding other than `chunked`, and a multipart form, on every route that is not a read. Decoding was rejected as a new feature with its own limits.

**Tests.** `partial_or_encoded_body_is_refused_on_every_route`.

**Cost.** None.
