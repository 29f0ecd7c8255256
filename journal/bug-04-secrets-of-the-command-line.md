# Keys and secrets reached the manifest and the event log

**Found by** an independent test of the operator's tools. These are the cases that [the first fix](bug-03-o04-secrets-in-manifests-and-logs.md) left, and two that a search of real event logs added.

| how it showed | cause | fix |
| --- | --- | --- |
| The manifest had the key of `aes_encrypt` in `--where`. | It stores the options for `verify`. | `CipherKeys` puts a digest in place of each constant among the arguments of a cipher or a hash. |
| The event log had that key too. | Spark logs `sun.java.command`. | The command line adds that name to `spark.redaction.regex`. |
| It had Azure's account key. | Spark's default pattern lacks that name. | Likewise. |
| It had `SET spark.sql.catalog.NAME.credential`, although the pattern matched. | Spark copies a session's `spark.*` settings into each job's properties, and redacts only those that the application has too. | With an event log, such a `SET` is refused in favour of `--conf`. Adding it to the application would have given it to earlier statements. |
| A statement's `RESULT_TOO_LARGE` had hot keys' values, and Spark logs errors. | One text served SQL and `join`. | Only `join`, whose refusal was in no event log, shows values. |

Withholding every constant was dropped, since `verify` would then need each window and filter restated. A list of functions was wrong for SQL, which has UDFs, but the command line has none.
The digest is made where a job is described, so a manifest of 0.3 with a plain key still equals its retry.

**Tests.** `SecretSettingTest`, `JobDescriptionTest` and `BoundedJoinTest`.

**Cost.** `verify` needs such an expression restated. A weak salt can be guessed from its digest, as it can from the rows.

**`--validate`** ran a query of Spark's, whose plan was logged with the filters' constants. It now aggregates the rows of that plan as an RDD. A first try with `toRdd` still leaked, since Spark 4.3 logs the plan behind such an RDD too.
