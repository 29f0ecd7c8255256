# The profile sent the driver keys for every scan task

**How it showed.** By arithmetic, a join of files with about 30,000 scan tasks would exceed `spark.driver.maxResultSize` if its keys repeat. With a limit of 2 MB, 131 tasks did.

**Cause.** Three things grew with the tasks.

| | before | now |
| --- | --- | --- |
| the profile of files | up to 1,024 keys from each task | If that could be too many, the profiles are divided by hash and added up on the executors (`FileProfile`). The driver gets the heaviest keys. |
| the profile of a lazy join or a computed side | up to 4,096 keys for every 16 tasks | The merges share one budget of keys. |
| the sample of a band | a core's part of the sample from each task, however many tasks a core had | Beyond 16 tasks a core, each keeps less: a million rows in all, or 16 a task. |

**Fix.** As in the table. The budget is one key for every 512 bytes of Spark's limit, and at most two million. Merely listing fewer keys in each task would have left 40 of them at 51,200 tasks, where thousands may be hot.

**Test.** `ManyScanTasksTest` has one for each row, under a small limit. One run of 16,000 tasks over 524 million rows, at the default limit, gave the exact number of rows and the right count of the key that we looked at. We did not run 30,000.

**Cost.** From 2,049 scan tasks on, the profile of files has a second, short stage, and waits for all its tasks, where it used to go on without the slowest tenth.

**Found by** reading the code.
