# reports2-12: an early error reached its caller as a broken pipe

**Found by** a model tester who followed other projects' bug reports.

**Symptom.** Callers that send a large body before they read got a reset in place of 400, 401 or 413.

**Cause.** The gateway closed a socket that had unread input.

**Fix.** Such a response has `Connection: close`. The gateway then ends its output, and discards input until that ends, stalls for 30 s or exceeds 8 GiB. A full gateway may evict the connection meanwhile.

**Tests.** `caller_that_sends_its_whole_request_first_reads_an_early_response`.

**Cost.** A refused request with an unread body always ends its connection.
