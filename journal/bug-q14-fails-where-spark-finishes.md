# Q14: we failed on values that Spark never reads

**How it showed.** Under ANSI mode, with a text that is no number, four forms failed where Spark finishes. (1) A side casts a column or calls a UDF, and Spark's
broadcast join never uses that column in the bad rows. (2) The join is in a correlated subquery, from which Spark drops it, or into which it pushes the outer
filter (seed 23350086). (3) A merge join above stops reading before the bad pair (seeds 8100027 and 8100201). (4) Spark drops a side once the other
proves empty.

**Cause.** (1) Spark's generated code computes a column where it is first used, and we computed a side's columns for all rows. (2) Our aggregate and
as-of nodes were put into the subquery before Spark had made it a join, and its rules do not see through them. (3) Our join tests all its pairs. (4)
We read both sides.

**Fix.** Only Spark's own run can tell which values it skips. So if an expression fails before our join has released a row, `SparksRun` lets Spark's joins run the same plan. It does so
only where Spark might skip something: under a limit, a broadcast or a chain of joins, or beside a side that a look at its first row shows to be empty. Any other error is raised at once.
A write keeps our writer, commit and baseline, and takes Spark's rows as a computed side. Spark's own writer would have deleted the old result, and then most likely failed too.

That cannot help if an operator *above* the join would have dropped the bad row, so some joins are planned differently:

- Where Spark would broadcast, `DeferredColumns` moves the streamed side's columns that may fail above the join. A UDF cannot move: it would run once for each pair, and not for each row. Such a join is then
  Spark's under the mode `auto`, unless it is written, and so is one whose cast is further down. No aggregate is pushed into either.
- Under `auto`, a join stays Spark's if it feeds a merge join on the same key, and its condition casts a text, divides by a column or calls `raise_error`. If it can only overflow, it may be ours.
  The upper join is then ours too, so that Spark's second run covers both. No aggregate is pushed between them.
- Our rules leave a correlated subquery alone, and see it once it is part of the outer query.

**Still open.** Spark does not run a join again if something under it may come out differently, as a UDF may, and the query uses that elsewhere too, since that could
[mix two computations](bug-q17-side-computed-twice.md). Nor does it run an as-of join that feeds its operators, or a statement that `evenjoin batch` plans as a join.
Each ends in Spark's own error for a value that is in the data, and never in a wrong answer.

**Test.** `SkippedErrorsTest`, in which `evenInASideThatIsUsedTwice` shows what is open; `errors-in-unused-columns.test`, `errors-in-correlated-subqueries.test` and `errors-after-a-merge-join-stops.test`.

**Cost.** Nothing at run time without an error. With one, the second run has Spark's speed and skew, without adaptive execution, and calls the UDFs again; the log has a warning. If Spark meets the error too, it comes that much later.
The report of such a write is that of copying Spark's rows. A deferred column is computed after the join, as in Spark. A join that stays Spark's has Spark's skew, and an aggregate that is not pushed down makes its pairs;
that includes one inside a correlated `EXISTS` or `IN`.

**Found by** the review of 0.2.0.
