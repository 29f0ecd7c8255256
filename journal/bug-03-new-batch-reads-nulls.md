# A batch's statements read malformed records as nulls, and lost rows of ORC

**Found by** a reading of the fixes of the input formats.

**How it showed.** `x` in a CSV's `INT` column was committed as null, `Smith, Jo` as `Smith`, and a cut JSON record as a row of nulls. A filter on ORC text gave 0 rows for 1.

**Cause.** Statements use Spark's readers, with Spark's defaults.

**Fix.** `StrictReads` makes `FAILFAST` the default and has fields counted. A batch hands no filter to ORC.
The survey of `join` does not fit here: a table declares its columns by position, and has Spark's options and defaults, which the survey would refuse or read otherwise. So stray quotes, cut Snappy, rounded decimals and figures that are ordered as text remain as in Spark.

**Test.** `StatementInputsTest`.

**Cost.** A table whose files have more or fewer fields than it declares needs `mode 'PERMISSIVE'`. A filtered ORC table is read whole.
