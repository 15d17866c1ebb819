# book-6: `restore` and `bench` succeeded without their reports

**Found by** a model review of the command line.

**Symptom.** With standard output on a full disk, the omitted objects and the feeds' position were lost, and the status was 0.

**Cause.** They printed with the macro that [drops lines](operator-12-unwritable-output.md).

**Fix.** `print_message` remembers a failed write, and the program fails once the command has done its work. `restore`, `audit`, `bench`, `migrate` and the import use it. A reader that has exited is still no error.

**Test.** `restore_whose_report_is_lost_completes_and_fails` (cli).

**Cost.** Status 1 no longer implies that these commands created nothing. The message says so.
