# Archivers as replicated state

**Problem.** The replicas exchanged one position for all archivers outside the order. Model testers made them forget it in [three](bugs/leads2-1-leads2-2-unknown-archiver.md)
[ways](bugs/leads2-8-passed-position-counts-as-detachment.md), and [a second archiver](bugs/operator2-3-second-archiver-loses-a-dataset.md) had no position at all.

**Choice.** From revision 5, `Rules::archivers` lists each archiver. Two administrative commands change it, and a replica releases records by the table of its latest certified checkpoint.
A replica that has a checkpoint therefore knows every archiver. The options below were weighed by reading; none was built or measured.

| Question | Choice | Rejected |
|---|---|---|
| How does a position enter the order? | An ordinary command, in the background, after each file with other records | A command without a sequence number, like `Acknowledge`: it has no reply, no record for an audit, and no protection from a replay |
| How does an idle cluster stay idle? | The state tracks the latest run of consecutive acknowledgements. An archiver that has all records before it is current | The archiver scans its files: the replicas would still count the last acknowledgement as a lag, and raise an alert after an idle night |
| What is an identity? | A digest of the host, the path and the inode, kept in `archiver.id` while the location or the inode stays the same | A random number: a copy for a second site would share it, and the slower one would lose its protection. The location alone: a container has a new host name at each start |
| Which runs attach? | A continuous one, once it has continued without a gap, and `--until-sequence 0`, whose only purpose is to start an archive | Every run: each look at the history would end in refusals for all clients. Only continuous runs: an archive that a periodic job advances would have no protection |
| What happens to the position of revision 4? | The activation marks it as unknown in the state, and the replicas go on exchanging it. An archive that 2f + 1 replicas confirm as its continuation replaces it | Releasing nothing until then: a cluster without an archiver would fill its disks. Copying it at the activation: replicas differ in it, and one may lie |

The state lists only 128 former versions of datasets, so a command that would unlist one that an archiver needs is refused.

**Tests.** `records_and_datasets_stay_for_the_slowest_archiver_until_it_is_detached`, `acknowledgement_and_detachment_pass_a_full_history`, `unnamed_archiver_outlasts_the_activation_until_it_is_carried_over`,
`acknowledgements_of_two_archivers_cause_no_further_ones`, `each_archiver_is_listed_and_detached_alone_and_a_one_off_run_attaches_none`, `restored_cluster_has_no_archiver`, `archivers_get_identifiers_after_the_activation`.

**Cost.** Under load, each archiver adds a record per checkpoint, so sequence numbers are no longer only those of callers. The slowest archiver now counts, so a forgotten second one ends in refusals until it is detached.
A position takes effect a checkpoint later. An archive that moves to another file system and path becomes a second archiver.
