# U3: an insert into a table `USING evenjoin` hid all its rows

**How it showed.** The only data file of the result was replaced by a folder of that name.

**Cause.** Spark inserts into any file relation that has one root path, and ours was that file.

**Fix.** The root paths are the folder and the files, so there are always several, and Spark refuses, with or without the extension. With the folder alone, Spark would have written a table that has no manifest.

**Test.** `ResultGuardsTest.nothingIsInsertedIntoAResultOfOneFile`.

**Cost.** None. The error is Spark's, and speaks of "relations with a single path".

**Found by** an independent test of the reader of results.
