# Keys of releases before 0.4

**Problem.** Release 0.4 searched for each way in which an earlier release may have stored a call: aliases of a key's text, other notations of a payload, expired entries, the padding in an HTTP
connection's bytes, and the files of a gateway of release 0.1. Each search closed one case, and model testers found the next. Six still applied a call twice or changed its outcome:
[callers-4](bugs/callers-4-padded-key-through-http.md), [gaps-2](bugs/gaps-2-equivalent-key-of-release-0-1.md), [gaps-3](bugs/gaps-3-key-stored-with-quotes.md), [commands-1](bugs/commands-1-rejection-of-release-0-2.md),
[K1](bugs/K1-key-reused-for-another-object.md) and [operator-16](bugs/operator-16-upgrade-without-sessions.md). They have one cause: in such a state, not finding a key does not prove that it is new.

| Option | Result |
|---|---|
| More searches | A search for trailing spaces alone took 2.3 to 3.1 ms and up to 138 MB of inputs per call (callers-4). No search finds a rejection that was not stored |
| An unknown outcome for every new key for 24 hours | Correct, but an outage of all keyed writes for a day |
| The same, until an administrator declares the old calls resolved | Chosen. Only the callers know whether they will repeat a call |

**Mechanism.** While `Rules::has_unresolved_earlier_calls` holds, the order gives each keyed request the failure `EarlierCallsUnresolved`. As for an exhausted key quota, the executors still look the key up, and a
match gets its first outcome. Anything else gets the unknown outcome, stores nothing and uses no quota. That includes a conflict, since 0.3 may have applied `"k "` and 0.4 another operation as `"k"`. It includes
reads, since a read that took the key would turn the repeat of the old write into a conflict, whose advice is a new key.

The state needs only one new flag. `unindexed_key_expiry` already says until when such keys can be live, also in a cluster that release 0.4 upgraded, and it is 0 in a cluster that never ran an earlier release.

**What stays.** The exact key is still looked up in the old tables until that expiry, also after the command. Dropping that would have saved about 25 lines, but an early command would then let every old repeat apply again, and not only
one with a padded or quoted key. The order adds those tables, so after the expiry a request names only its index node, and the table of the object that it writes.

| Objects that a key adds to a plan | Revision 3 | Revision 4 |
|---|---|---|
| Write of a portfolio, or a read | 5, and up to 11 with aliases | 2, or 1 for a read |
| Write of the market | 2, and up to 4 | 1 |

`key_replay.rs` has the rules of revisions 1 to 3, for restarts, audits and restores. The gateway's stored keys and its scan for padding are deleted, so a call that a gateway of release 0.1 answered now gets an unknown outcome.

**The key `""`.** Releases 0.1 and 0.2 accepted it, and a client cannot know whether the cluster is being upgraded. So the client sends it, and the order rejects it unless earlier calls are unresolved.

**Cost.** After an upgrade from 0.3 or earlier, keyed calls stop until the command. A repeat with a padded or quoted key, or in another notation, gets an unknown outcome in some cases in which 0.4 found its reply.
Reuse of a key of 0.3 for another operation is unknown too, and no longer a conflict.

**Tests.** `new_key_is_unresolved_after_an_upgrade_until_the_command_or_the_expiry_of_old_keys`, the cases in `crates/selex-service/tests/idempotency.rs`, and `margin/cli/tests/migration/earlier_keys.rs` on each release's data.
