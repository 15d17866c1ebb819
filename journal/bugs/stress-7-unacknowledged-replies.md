# stress-7: unacknowledged replies exhausted the coordinators' memory

**Found by** a model tester of overload and limits.

**Symptom.** A default client retained over 2 million replies within its quota of 1 GiB. Coordinators then grew by 100 to 200 MB/s until they exited.

**Cause.** Each checkpoint copies, encodes and hashes all replies of an active client. Once a build took longer than the interval, cuts queued without a bound, each with its copy. The backlog counted none of that.

**Fix.** From revision 3, the quota stops growing at a weight of 16, which is 64 MiB. The copies in queued cuts and unstable snapshots count toward the backlog's 3 GiB, so admission
slows when many clients do this together. A replica whose own queue passes that limit installs its peers' checkpoint. Sharing unchanged sessions between cuts would not
help, since a client can touch all of them.

**Test.** `retained_replies_are_bounded_at_any_weight`, `copies_of_retained_replies_count_toward_the_backlog`.

**Cost.** A client with a weight over 16 reaches its quota sooner: at about 180,000 unacknowledged replies of 200 bytes.
