# A glob that began in a missing folder passed over it

**How it showed.** An independent test killed an overwrite of `f/b` between its renames. With links `xa` and `xb` to `f/a` and `f/b`, the glob `{xa/*.parquet,xb/*.parquet}` gave 400 of 800 rows on every read, without an error. So did `\f/?`, with an escaped letter.

**Cause.** `MissingFileSearch` began in the last folder before the first wildcard, and finds dangling links and jobs only among a folder's entries. And it took an escaped letter for a regular expression's, where Hadoop drops the escape.

**Fix.** It begins in the nearest folder that exists. A name without a wildcard is compared without its escapes.

**Test.** `InterruptedOverwriteTest.aGlobThatBeginsBehindWhatIsAsideFailsAndThenFindsIt`, and the escaped case of `aGlobThatHasMissedAnyFolderFailsAndThenFindsIt`.

**Cost.** One more request for each walk along a glob, on a local disk or HDFS.
