# `verify` rejected an exact result that computes with a float or divides decimals

**How it showed.** With `--select "f + 1 AS x"`, `f / g` or `cost / 3`, or with `--where "f > 0.1"`, `verify` reported a mismatch for an exact result.
It was noted as a lead during earlier fixes, and then reproduced.

**Cause.** Spark widens a float to a double when it divides it, or when it meets a number of another type. DuckDB narrows the other number to a float.
And Spark rounds a quotient of decimals to a decimal, where DuckDB computes a double.

**Fix.** `FloatCheck` looks for those casts and divisions in DuckDB's plan. `verify` then says that DuckDB would compute otherwise, and asks for the
expression to be restated. Floats alone, written casts, and comparisons with a constant that a float holds exactly need no restating.
The translation is still word by word, so a function that DuckDB defines otherwise can still give a mismatch, until it is restated.

**Test.** `ExactValuesTest.whatDuckDbWouldComputeAsAFloatIsToBeRestated`, `soIsAColumnThatSparkDividesAsADecimal` and `floatsAloneAndExactConstantsNeedNoRestating`.

**Cost.** Such an expression must be restated even if its values happen to be the same in both.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
