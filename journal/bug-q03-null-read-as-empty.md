# Q3: a null text or decimal reached expressions as an empty text or as zero

**How it showed.** `concat_ws` with a null separator gave a text. With Iceberg's `bucket` as the key, 500,000 null keys found partners.

**Cause.** `PairLoopCode` set a value's null flag, but left whatever its column held as the value. Spark's generated code has Java's null there, and
some expressions look only at that.

**Fix.** A null has the value that it has in Spark's code, for every type. The loop's loads and stores now list their types, as do `RowView` and
`ColumnFiller`.

**Test.** `PairLoopTest.aFunctionGetsJavasNull`, and `concat_ws` in `givesSparksTextsAndDecimals`.

**Cost.** One more test of a flag for each value that the loop reads. It was not measured.

**Found by** the review of 0.2.0.
