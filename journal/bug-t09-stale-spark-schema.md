# T9: `join` believed a stale schema of Spark's in a footer

**How it showed.** After pyarrow had renamed one column of a Spark file and added another, the result had nulls for the first and lacked the second.

**Cause.** Spark prefers the schema that it once put into the footer, and Arrow copies that unchanged.

**Fix.** `StoredColumns` takes the columns from Parquet's schema. Spark's only refines a column of the same name and shape, as from a number to an
interval.

**Test.** `UnusualInputsTest.sparksSchemaInAFooterCountsOnlyForColumnsThatAgreeWithIt`.

**Cost.** None.

**Found by** the review of 0.2.0.
