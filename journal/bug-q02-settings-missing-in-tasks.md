# Q2: SQL settings did not reach our tasks

**How it showed.** Under `spark.sql.legacy.timeParserPolicy=LEGACY`, `evenjoin join` with a condition that parses dates committed 0 rows for 45, and a batch committed
a million null dates. A join that was read through `df.rdd` gave nulls too. At default settings, a hot key of nanosecond timestamps failed.

**Cause.** Spark generates code on the driver, where the session's settings are. We generate it in the tasks, which get the settings only from the properties of their job.
Spark sets those around its own actions, and so not for our commands, nor for `rdd`.

**Fix.** The settings travel with the tasks (`TaskSettings`): with every stage that we submit, and with the units of a lazy join. So a map task that runs again in a reader's job
has them too. Spark's own jobs below a join, such as the broadcast of a lookup, get them as job properties, from the session of the statement (`SessionScope`).

**Test.** `SessionStateTest.theSettingsReach` has the expression in a key, a condition, a projection and a side. `theSettingsReachAnRdd` reads a lazy join, also after a loss of its shuffle.

**Cost.** Each stage's broadcast grows by the settings that are set, usually a few kilobytes.

**Found by** the review of 0.2.0.
