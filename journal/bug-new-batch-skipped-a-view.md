# A batch read the table that a temporary view hides

**How it showed.** An independent test gave a view the name of a table, and read it as `IDENTIFIER('clicks_' || '2027')`. The batch committed the table's 100 rows in place of the view's 10.
By reading, the same happened to two views whose names differ only in case, under `spark.sql.caseSensitive`.

**Cause.** A statement's session is given only the views that its text names. A computed name named none, and of two spellings only the later counted.

**Fix.** A statement with a computed name gets every view so far, and any other gets each spelling of its names.

**Test.** `OrderTest.aTemporaryViewHidesItsTableHoweverItIsNamed`.

**A bug of that fix.** An independent test found that such a statement then failed if any earlier view could no longer be defined, as after its table was dropped. That view is now replaced by one that fails
whatever reads it (`OrderTest.aViewWhoseTableIsGoneFailsOnlyAComputedNameThatMeansIt`).

**Cost.** A second run refuses a done statement with a computed name if any view before it has been edited. Under `spark.sql.legacy.storeAnalyzedPlanForView`, it still fails on any view that can no longer be defined.

**Found by** an independent test of the operator's tools.
