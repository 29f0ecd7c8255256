# On an object store, a fenced append could succeed, and a commit could fail another without need

**How it showed.** All were found by reading the fixes of [W8](bug-w08-two-overwrites-on-a-store.md) and [W22](bug-w22-slow-append-doubles-rows.md), and then shown by pausing requests.

| what happened | cause | fix |
| --- | --- | --- |
| With the magic committer, an append reported success, and an overwrite that had already fenced it then deleted its files. | Uploads do not lie in the work folder, so the append never noticed the fence. | Every job stages its `_SUCCESS` in its work folder, and fails if that has gone. A fence also deletes the job's `__magic_job-` folder. |
| With the magic committer, a job that ended stopped another halfway through its commit to other partitions. | The committer aborts every upload below the folder when it commits or aborts a job. | It does so only if the job has fenced another, or no other has a record. |
| An overwrite that was going to be refused fenced the job that had overtaken it, so both failed. | It compared its baseline only after the fence. | It also compares before. |
| An append took a running one with other constants, such as another day's, for interrupted. | A store has no leases. | It waits until that record has gone, or is a minute old. |

A job that is still joining has no record. The magic committer of a job that ends aborts its uploads, as between two jobs of Spark's, and it then fails with an error.
`fs.s3a.committer.abort.pending.uploads=false` prevents that.

**Test.** `ObjectStoreRaceTest`: `anAppendDoesNotSucceedIfAnOverwriteIsAboutToDeleteItsFiles`, `anOverwriteThatIsRefusedFencesNobody` and `anAppendWaitsForOneWithOtherConstants`.
`ObjectStoreWriteTest.aWriteSparesTheUploadsOfOneThatIsCommitting`.

**Cost.** One more listing of the replaced folders, and a few requests. Beside an interrupted append's record, the uploads of lost attempts stay until the bucket's own rule removes them.
