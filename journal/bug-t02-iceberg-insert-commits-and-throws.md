# T2: after a `chmod` of an input, an Iceberg `INSERT` committed and then threw

**How it showed.** The statement failed with a `NullPointerException`, with its rows in the table, so a retry doubled them.

**Cause.** `StartOver` ran the whole statement again from inside the step that writes the files. The inner run committed, and the outer went on with
no files.

**Fix.** `StartOver` plans only the write's own command anew, with the files' new versions, and runs that. What follows a commit is outside the loop.

**Test.** `WriteContract.anInputFileThatIsTouchedStartsOnlyTheWritingOfFilesOver`, for Iceberg and Delta.

**Cost.** The new plan runs without adaptive execution. If it would not be our write, the statement fails with the first error.

**Found by** the review of 0.2.0.
