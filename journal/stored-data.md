# Opening the data of release 0.1

**Problem.** Deadlines, logic versions and the new margin rules change the request, the manifest and the service's objects.
Release 0.1 promised that its data opens whole, including a stopped cluster with accepted requests past its last checkpoint.

**Options.**

1. *Convert offline.* Execute the log's tail with the old rules, and write a new genesis. Each machine has only its own
   process's data, a worker has 40% of the objects or less, and replicas stop at different heights. No machine can execute the
   tail, know which of its last blocks are final, or sign a new certificate. Rejected without building it.
2. *A last run of the old binary* that drains the tail and takes a backup, then a restore. It needs the old cluster to work, and
   changes the cluster's identifier and keys.
3. *Extend the encodings,* and change the rules at a position in the order. Chosen.

**How.** A request's deadline sits behind a tag that was not a valid command, so old bytes and signatures stand. The manifest's
version follows from the state: it is 2 while the logic version is 0. The first request in the new format sets the logic version
to 1. No administrator has to act, so a migrated cluster cannot stay on the wrong margin rules by default.

**A trap.** The selector's load counters are in the root, and the selector changed. A replica that stopped at checkpoint 2 has the
old selector's counters, and one that stopped at checkpoint 1 computes the new selector's for the same requests. With half of the
replicas on each side, no later checkpoint would get 2f + 1 votes. Keeping the old selector for those few blocks was one answer.
Zeroing the counters at the first new request is two lines, and they are the only state that can differ.

`selex migrate` is left with opening each store, which proves that it is readable and makes it private.
