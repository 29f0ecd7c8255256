# B12: lines ran before the lines whose results they read

**How it showed.** With exit code 0, statements committed yesterday's rows or columns: after a join line, through a pattern as a location, through a subquery in a pipe or a named window, and through links.

**Cause.** The order came from the names in the parsed text, and whatever that search missed counted as independent. Declarations of tables were compared with statements only.

**Fix.** `BatchOrder` lets a line pass an earlier one only if the analysed plans of both show no common folder or table. A source that is not known may read anything, links count with their targets, and a line that cannot be analysed yet holds back all after it.
The names still add to this, since they tell which mistakes can be reported at the start, and which lines a failure holds back. A line that has passed a failed one is safe too: the failed one is refused in a later run if it turns out to conflict.

**Test.** `OrderTest.aTableIsDeclaredAfterTheJoinLineThatWritesItsFolder` and `aStatementWaitsForAFolderHoweverItReadsIt`.

**Cost.** Lines after one that reads a table which the batch has yet to make no longer share a join with lines before it. A statement that waits is analysed twice.

**Found by** the review of 0.2.0.
