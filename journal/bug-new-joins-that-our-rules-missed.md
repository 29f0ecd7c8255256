# Our rules missed subqueries and as-of joins

**How it showed.** Several earlier fixes did not hold if the join was written as `IN`, `EXISTS` or `ASOF JOIN`. No fault was needed for the first three.

1. A side with generated ids that two such joins used was computed twice, where Spark computes it once ([Q17](bug-q17-side-computed-twice.md)). So was one under a join in a scalar subquery.
2. A write and a query of one DataFrame disagreed on `rand(42)` in all 4,000 rows ([Q5](bug-q05-seeded-split.md)). They also did over an as-of join that is spelled with `row_number()`, and over a semi join of a union.
3. The second insert of a statement read the rows of the first, and wrote 3,999 rows for 2,000 ([W6](bug-w06-multi-insert.md)).
4. The rerun of an interrupted append could be left to Spark's writer, which adds the rows again.
5. An input file that was replaced during a stage of Spark's went unnoticed.
6. A `saveAsTable` that failed had dropped the old table.

**Cause.** Our rules of the optimizer looked for a `Join`. Spark makes one of a subquery only after them, and an `ASOF JOIN` is a node of its own. In (2), our write also ran the window as a part of the join,
and kept the semi join above the union, while the query did neither.

**Fix.** `LateJoins` says whether a plan may get a join, and shows a rule the joins that Spark will make. `TagSharedSides` takes as-of joins and scalar subqueries, and looks again just before planning.
Under a value such as `rand(42)`, a query plans an as-of join as our write would, and a write lets Spark move a semi join. A rerun gives its subqueries our hint.

**Test.** `LateJoinsTest`; `InterruptedAppendTest.soDoesOneWhoseJoinIsASubquery` and `anAsOfJoinThatWouldBeLeftToSparkFails`; the subquery in `ChangedInputWriteTest.aReplacedFileFailsTheWrite`.
For (5) in writes to Iceberg, `IcebergWriteSuite.anInputThatChangesUnderASubqueryFailsTheWrite`. Delta writes the rows of such a join itself, so its inputs are not compared.

**Cost.** These joins now have the costs of the earlier fixes. An as-of join without a key stays Spark's if its side may differ and is used twice. A write with `rand` or generated ids over a semi join is Spark's
if Spark moves that join below a union or a window. An `ASOF JOIN` takes no hint, so a rerun of it that would be Spark's fails with `AMBIGUOUS_RERUN`, until the mode is `always`.

**Found by** reading the code.
