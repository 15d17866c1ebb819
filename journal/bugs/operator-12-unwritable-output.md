# operator-12, tools-9: a full or closed output ended the archiver and `selex up`

**Found by** two model testers (operations, tools).

**Symptom.** With standard error on a full disk, or on a pipe whose reader had exited, the first warning made `selex archive` panic. `selex up`
panicked when one replica was killed, and took the other three with it. `restore`, `backup`, `export`, `audit` and `client revoke` panicked after their work was done.

**Cause.** The standard `println!` and `eprintln!` panic if the write fails. About 60 statements used them.

**Fix.** `selex-cli` replaces both macros, for itself and for the margin commands, by ones that drop the line. Replacing the macros, not their
uses, also covers statements that are written later. Results, now including the key of `selex keygen`, use `print_line`, which fails with a message on a
full disk. The reports of `init --import`, `load`, `migrate`, `logic set` and `abort` no longer fail them. The repeated warnings of `up` and `archive` go through the log's bounded queue, so a blocked reader cannot stop them either.

**Test.** `full_output_ends_no_command` (cli).

**Cost.** A message that cannot be written is lost without a trace.
