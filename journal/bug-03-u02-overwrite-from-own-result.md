# U2: an overwrite from its own result deleted it

**How it showed.** `INSERT OVERWRITE t SELECT ... FROM joined` emptied the folder and then failed, where `joined` read the folder of `t` through `USING evenjoin`.

**Cause.** Spark compares its output with the root paths of the query's file relations. Ours were the files, and a packed result is no file relation.

**Fix.** The folder is a root path, and `ScannedFiles.indexes` knows packed results. `KeepReadResults` refuses any overwrite that would empty the folder, also by a DataFrame, through a link or from above. Without the extension, a packed relation calls it when it is planned.

**Test.** `ResultGuardsTest.aTableIsNotOverwrittenFromItsOwnResult` and the two after it.

**Cost.** Such an overwrite is also refused where evenjoin's commit, or a cache, would have let it succeed.

**Found by** an independent test of the reader of results.

**The rest.** `saveAsTable` before Spark 4.1 is [now a command](bug-03-d06-save-as-table-before-spark-41.md), which the check sees. Without the extension, an ordinary result makes the check when Spark asks for its paths, which it does to describe a statement before it runs it. See `norByADataFrameWithoutTheExtension` and `norBySaveAsTable`.
Without the extension, `saveAsTable` drops its table before it calls the reader at all, so the reader cannot refuse it.
