# Checking a history in parallel

A history may have 6 million requests of 4 ms over 400 GB of state: 6.7 core-hours, and more state than memory. The
options were compared by arithmetic; only the chosen one was built.

| Option | Problem |
|---|---|
| A dependency graph over objects | A portfolio that gets 70% of the requests makes one chain of 4 ms writes, so the check takes about as long as the run. It also needs a scheduler |
| **Two passes per batch** | Does the real computation of writes twice, about 1% of the cost |

The filler affects only the reply. So the first pass runs the writes serially without filler, which gives every request's
inputs, and the second runs all requests in full with no dependencies. The same split lets machines share a check: each
runs the first pass and one shard of the second.

A batch loads at most about 512 MB of objects, regenerated from the seed. Between batches, an object is its digest and,
until its last use, its changed pages. The request records are all in memory.

An unanswered request may have taken effect at any gap in the sequence numbers. Searching over the assignments is
exponential. Instead, more gaps than unanswered requests is a violation, and from the first gap on, whatever depends on an
unanswered write is counted as unverified. Without a gap, everything is verified.
