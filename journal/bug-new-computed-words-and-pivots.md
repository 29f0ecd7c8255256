# In a batch, a computed 'today' could be the wrong day, and a pivot lost a column named current_date

**How it showed.** In a batch that ran past midnight, `CAST(CASE WHEN hour(now()) < 6 THEN 'yesterday' ELSE 'today' END AS DATE)` was the day before the batch began, and `to_date(nvl(NULL, 'today'))` the day after.
Within `PIVOT (...)`, a column named `current_date` gave the batch's date, and an alias of that name was a syntax error.

**Cause.** All but `nvl` came with [an earlier fix](bug-new-clock-read-by-the-analyzer.md). `FixedTime` evaluated a word before it had replaced the `now()` in it, and could not evaluate a function that the optimizer has yet to expand.
And it replaced the word `current_date` in the whole text of a pivot, though the analyzer evaluates only the values.

**Fix.** It replaces from the leaves upwards, and expands such functions. Of a pivot's text it changes only the list of values, and there no word that follows `AS`, a quote, a digit or a parenthesis.

**Test.** In `SecondRunTest`: `aComputedWordGoesByTheBatchsTime` and `aPivotMayHaveAColumnNamedCurrentDate`.

**Cost.** None.

**Still open.** An alias `current_date` without `AS`, after a value that ends in a word such as `true`, is a syntax error in a batch. We found that by reading.
`SecondRunTest.thatNameNeedsNoAsAfterAKeyword` is an expected failure. No fix was tried. A value can also end in a unit, a type or a collation, so a list of words would not be complete,
and a call that is wrongly taken for an alias would silently read the real clock.

**Found by** an independent test.

**Spark's lexer.** `FixedTime` now takes its tokens from Spark's lexer, in place of a regular expression. It thus knows the whole token before a word, so an alias after `true`, `null`, `END` or an interval's unit needs no `AS`.
`thatNameNeedsNoAsAfterAKeyword` was an expected failure, and passes.
