# ordering-2, operator-7: `selex replace` took any existing output for its own

**Found by** model testers of ordering and of the operator's tools.

**Symptom.** The runbook's command, a second time, reported a new key while the old one still voted. After a refusal for one slot, the same
output gave another slot the first one's machine.

**Cause.** The existence of `member.toml` meant "an earlier attempt of this command".

**Fix.** An output is continued only if it is unfinished, is for this slot, and has the host list's addresses and keys. Anything else is refused. The
checks of a first attempt precede the output, so a refusal leaves none.

**Tests.** `replacement_refuses_the_output_of_another_replacement`, `mistaken_replacements_are_refused_and_stop_nothing`.

**Cost.** Repeating a command that succeeded is now an error. It cannot be told from the wish to retire that key on the same machine.
