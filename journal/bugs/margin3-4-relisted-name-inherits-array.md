# margin3-4: a name that was listed again got the expired contract's array of zeros

**Found by** a model tester of the import and of uploads.

**Symptom.** 1,000 futures cleared with a requirement of 0.00.

**Cause.** Arrays are found by name, and the rows of expired instruments were not checked.

**Fix.** From revision 5, an expired instrument is not removed while the active arrays have its row, so its name cannot be listed again. A confirmed `finish_settlement` reads the arrays for that.
Requests of revision 5 are planned as revision 4, so that read is planned before the activation too. It changes no selection, outcome or reply there, and a cluster with processes of both releases stayed in agreement.

A first fix asked for confirmation of an expired row that looked too small. It missed plausible rows, and every listing with no upload since the expiry. It is deleted, and each such row gets a warning.

| Rejected, by reading | Why |
|---|---|
| Refuse the listing if the name has a row | Arrays may precede a listing, and a reused slot forgets its name |
| Bind each row to its listing, or stamp the dataset | The upload would change the file's digest, so the same file could not repair a lost version |
| Pass the dataset's number to each request, and demand an upload since the expiry | It changes the tasks, and that upload may still have the old row |

**Tests.** `name_is_listed_again_only_after_the_arrays_have_omitted_it` and `removal_of_revision_4_ignores_the_arrays`.

**Cost.** Files that keep expired rows keep their instruments in the market data. To reuse a name, omit its row for one settlement. A confirmed finish waits for a lost dataset, as the reports do.
An old file that is uploaded again after the removal is an array that precedes a listing, and is used.
