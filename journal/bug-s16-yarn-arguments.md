# S16: YARN's cluster mode passed our arguments through a shell

**How it showed.** A `--where` with a backslash committed 100 rows for 900, and text in backticks ran as a command. By reading, a third attempt could redo an overwrite that the second had committed.

**Cause.** YARN starts a container with a script, and Spark's quoting for it is incomplete. A later attempt looked only at the first one's outcome.

**Fix.** The arguments travel in a file that only the user can read, beside the outcome files. An attempt does not run once any retry has answered. And only the first attempt may overwrite: a later one
cannot tell the old result from one that another job has committed since.

**Test.** `YarnIT.argumentsReachTheContainerAsTheyWereGiven` and `OutcomeFilesTest`.

**Cost.** If YARN loses the driver of an overwrite before its commit, the command ends with exit code 5, and must be run again.

**Found by** the review of 0.2.0.
