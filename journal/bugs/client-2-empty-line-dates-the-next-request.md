# client-2: an empty line after a long poll made the next call expire at once

**Found by** a model tester (firms). The fix of callers-3 caused it.

**Symptom.** A caller sent a late CRLF while its long poll waited. Its next call on that connection expired at once.

**Cause.** Any input before a response counted as a pipelined request, and the next read was then dated at the previous request.

**Fix.** Input that has only CR and LF bytes does not count, up to 63 of them.

**Test.** `only_input_other_than_empty_lines_before_a_response_dates_the_next_request` in crates/selex-gateway/src/socket.rs. The tester's case was not run again.

**Cost.** None.
