# entry-3: a client replaces a correct entry replica after it has connected

**Found by** a model developer, in a [trace of scenarios that depend on their seed](../changed-tests.md#seeds-before-release-06). It was shown only in the simulator. **Open.** No answer was wrong.

**Symptom.** Without any fault, a client changes its entry replica when it next asks all replicas for the time, at times three or four times in a row.

**Cause.** `handle_connected` sends a marker to one replica. `Link::markers` keeps it until f + 1 replicas and the entry replica have echoed it or a later one, so the markers of the last connections stay.
If the next marker for all replicas leaves over 500 ms later, f + 1 echoes make `is_entry_overdue` true, unless the entry replica's is among them. That replica was never sent the marker that has timed out.

**Effect.** No request is repeated. By reading, a replaced replica is not drawn again until all others have been, so a client can end at a distant one.

**Test.** `client_keeps_its_correct_entry_replica_after_it_has_connected` is the expected failure. Its assertion held in a trial build that did not queue a marker for a single replica.
That change was not kept: it affects the link's window and its first round trip, and there was no time to test those before release 0.6.
