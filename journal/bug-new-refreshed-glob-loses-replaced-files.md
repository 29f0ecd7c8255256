# A cached or refreshed glob lost what an overwrite had replaced

**How it showed.** An independent test cached `t/*/*.parquet`, and overwrote one day in the same session. The DataFrame then had the other days alone, and no rows at all after an overwrite of the whole folder, as in Spark.
After `REFRESH TABLE`, a view of such a glob also lacked a partition that a dead overwrite had set aside.

**Cause.** A refresh passes over the roots that are gone. [The check after it](bug-new-glob-gets-half-a-commit.md) knew only the jobs that have files in the listing, and its filter needs a row to fail on.

**Fix.** If a root is gone, and the glob now matches files of ours in a folder where the listing has none, the query fails with `INPUT_CHANGED`. The filter always gets a row of its own to fail on. At first only an empty listing did, and an independent test found that files without rows then hid the loss.
A refreshed glob with an empty root is searched again for folders that are set aside.

**Test.** `InterruptedOverwriteTest.aCachedGlobDoesNotLoseWhatAnOverwriteHasReplaced`, `norIfItsOtherFilesHaveNoRows` and `aRefreshedGlobOfFilesPutsBackTheirPartition`.

**Cost.** Such a DataFrame must be read again, also if its user has deleted one match and a job of ours has added another. Each query on a refreshed glob looks at its empty roots.
