# reports-6: a replica's crash killed a Python program through SIGPIPE

**Found by:** A model tester (reports).

**Symptom:** A program that had restored the signal's default action died at about one crash in ten.

**Cause:** The transport wrote with `writev`.

**Fix:** It uses `sendmsg` with `MSG_NOSIGNAL`. The input of the codec process, which had the same fault, is a socket instead of a pipe.

**Test:** `write_to_a_closed_connection_raises_no_signal` in crates/selex-transport/src/socket.rs;
`test_killed_codec_process_is_restarted_without_sigpipe` in python/tests/test_client.py.

**Cost:** None.
