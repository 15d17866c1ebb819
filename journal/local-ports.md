# Ports of local clusters

## Problem

CI failed with `Address already in use`. Each `selex init` probed a random range of 22,000 ports and released it. A free port
may belong to a cluster that has not started yet, or to a stopped replica, so parallel tests could get overlapping ranges.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A lock held for the cluster's lifetime | No process lives that long: `init` exits before the replicas start, and `replace` and `add-worker` allocate later |
| A random 127.x.y.z per cluster | It is only unlikely to collide, works only on Linux, and changes the addresses that users see |
| One cursor file per user, advanced under a lock | Chosen. No caller changes, and it covers tests, the example, Python, `demo` and `bench` alike |

A port is allocated again only after the cursor has passed all 22,000, and then only if it is free. Processes of different
users, or with different `TMPDIR`s, have separate cursors, which start at random.

## Another flaky test

`repair_rejects_wrong_bytes_and_finishes_after_the_fault` failed in one full run. The `wrong_object` fault draws, from the
wall clock, whether each 700 ms period corrupts bytes or delays correct ones. A repair that saw only delaying periods finished
without the report that the test waited for. The test now starts further jobs until one meets a corrupting period. It fails if a
job finishes sooner than delayed bytes could arrive, and still requires the report and the end of that job.
