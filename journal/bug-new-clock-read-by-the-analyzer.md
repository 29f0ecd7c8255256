# Some spellings of the current time escaped a batch's time

**How it showed.** In a second run with one checkpoint, `now()` was the first run's time, but a column's `DEFAULT now()`, `to_timestamp('now')`, `TIMESTAMP "now"` and `range(unix_timestamp(), ...)` were the clock's.
So was `IDENTIFIER('clicks_' || ...)`, which after midnight would name another day's table.

**Cause.** `FixedTime` changes the analysed plan, and the analyzer has by then evaluated defaults and the arguments of `range` and `IDENTIFIER`. `to_timestamp` is not yet a cast.

**Fix.** Those arguments get the time in their text, as literals did. A target's defaults get it before the statement is analysed; the catalog keeps them as they were.
An independent test of this fix found four more: the values of a `PIVOT`, a literal that a variable spells, a computed word such as `lower('NOW')`, and a comment after `range`.

**Test.** `SecondRunTest.soDoTheSpellingsThatSparkEvaluatesEarly`.

**Cost.** An insert asks the catalog for its table once more.

**Found by** an independent test of the operator's tools.
