# The cost of moving bytes

## Problem

`wide_reads` saturated at 920 to 995 requests/s. A request executes for 17 ms on its four replicas, and fetches about 2 MB.

## Where the time goes

One profile of a small state with a cache of the same relative size, in ms of CPU time per request:

| Thread | Time | Largest parts |
|---|---|---|
| Worker | 3.9 | copies in user space 0.6, hashing 0.55, copies in the kernel 0.3, AES 0.3, wake-ups 0.35 |
| Disk reads | 2.6 | hashing 1.1, the kernel's copy 0.5 |

From reading the code, a fetched byte is hashed twice: against the source's index, and against the certified digest. It is encrypted and
decrypted once, and copied three times by the kernel. User space copies it for encoding, into and out of TLS records, through the read
buffer, into the frame, and into its page. An object takes one read call, and its response one write.

The source's hash has to stay. Without it, a damaged disk would make a correct replica send wrong bytes, which is proof of a fault.

## What was tried

Each executor used to ask another maintainer, so one input was read about four times. Executors now ask one that loads the input anyway,
and concurrent loads share one read. By the profile that saves up to 1.4 of 31 ms.

**It did not measurably raise the throughput:** 763, 958 and 941 requests/s on 32 cores at 6a97722, at a measured cost of 4.4 to 4.5 ms, the first with
much stolen CPU time. Load 0.6 is above that. A request still caused 8 reads; the earlier count was not recorded.

No single pass is worth more than 3%, so 1,350 requests/s needs fewer bytes: a certified summary per object that a group read fetches in
place of the object. That changes the service interface, and was not built. Nor does selection know the size of objects, since the digest
table has no lengths.
