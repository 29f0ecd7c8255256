# Expected failures that accepted any failure

A review found tests marked `@KnownBug` that would have stayed green if their bug had become another. One accepted wrong rows where the bug is an error, one any exception, and one showed that a line is skipped but no wrong row.

Each test could catch its own error and throw all others again, but that buries what it demands. So the annotation has a `symptom`, which the message of the failed assertion must contain.
The test of old checkpoints now takes a row out of a stored result, and demands that the batch either restores it or fails. The row is planted, since no stored archive has a wrong result.

Two misleading codes stay, and have such tests now:

- **`BAD_OPTION` for an append whose folder an overwrite has replaced.** A task cannot tell that from a folder that its machine does not share. The driver could look, but that is new logic on the path of every failed write. The remedy now names both causes.
- **`BAD_CONDITION` for a time after 2262.** Spark raises the same error for a computed value. That code also makes a SQL write throw Spark's own exception, so another code would change what those programs catch.
