# Requests that crash the service

**Problem.** A segmentation fault in one request ended its executors, then its substitutes, and all of them again at each restart.

**Options.**

1. *Execute in child processes.* No replica would end, but every input and output page would cross a process boundary, on the path
   that decides the throughput.
2. *Park the crashed thread in the signal handler.* The process would go on with memory that the same request may have corrupted, on
   every replica at once, and with any lock that the thread held.
3. *Record the request, end, and let an administrator order an error outcome.* Until someone acts, no checkpoint can pass the request,
   and admission stops when the stored requests reach their limit. The command is also unsafe by itself: for a request that f + 1
   replicas did execute, it would contradict an accepted result.
4. *Record the request, end, and abort it once 2f + 1 replicas say that they crashed.* Chosen. It needs no operator, and the evidence
   that makes it safe is the evidence that option 3 would have had to check.

Marking each running task in a file beforehand would also blame the tasks that run during a kill or a power loss, so the record is
written in the signal handler. The watchdog counts its own ticks, not time, so a paused process blames nothing.

The process tests, with a segmentation fault, a stack overflow, `exit` and a hang, take 13 s together, of which 10 s are the hang's timeout.
