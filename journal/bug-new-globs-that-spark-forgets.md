# Globs that Spark forgets, and folders that come back during a listing

**How it showed.** We found these by reading, after [the search for missing folders](bug-new-globs-that-are-still-missed.md). Each gave too few rows without an error.

- On Spark 3.5, a glob that was one of several paths, or was named by `spark.table` or a computed `IDENTIFIER`, missed a folder that was set aside in a table where it matched nothing else.
  It also missed the rest of a commit that ended just after its expansion.
- On any Spark, a glob missed a folder of another program's files that was put back between Spark's expansion and our search. So did a read of the table's folder, and a recursive read.

**Cause.** Spark 3.5 expands those globs before any extension runs, and keeps only the matches. And afterwards a folder that has come back looks like one that has just been added.

**Fix.** Every line of Spark has one object expand the globs of a read, and holds it in a private field. `GlobHook` puts a subclass with the same state there, which tells `GlobExpansions` and returns Spark's answer unchanged.
An index has as its roots the very objects that the expansion gave, so each root leads to its glob, whatever the thread or the form of the read. The rule for Spark 4, the search in the text of the SQL and the guesses for unknown paths are gone.
If the field cannot be written, a warning says so, and only the globs in a read's options are checked.

Before the expansion, `GlobExpansions` goes along the glob without changing anything. It notes the matches, and the folders on the way that are gone or that a job is writing. A later match among those is not new,
so the read fails once with `INPUT_CHANGED`. Any other folder that another program adds fails nothing. A read without a glob simply lists again if it lacks a folder of anybody's files.

**Not chosen.** A parser of ours would see only the name of `spark.table`. V2 sources keep their paths, but would change every read of the session. Wrapping the file systems would hide their classes from code that tests for them.

**Test.** `InterruptedOverwriteTest.soDoesAGlobOverSeveralTablesHoweverItIsGiven`, which now runs on Spark 3.5 too, `norOneOfAnotherProgramsFiles`, `norDoesAReaderOfTheTablesFolder` and `aGlobDoesNotFailForAFolderThatAnotherProgramAddsMeanwhile`.
The cases `paths` and `name` of `ReadWholeCommitsTest.aGlobThatLacksANewFolderOfAnAppendFailsAndThenFindsIt`.

**Cost.** The jar writes one more private field of Spark's, for the whole driver. On a local disk or HDFS the driver goes along each glob once more, in sessions without the extension too, though not for a stream.
A glob fails once if another program adds a match during the listing to a folder that a job of ours is writing. A read of a table is listed again, twice at most, if another program adds a partition meanwhile.
