# A hash of inferred text was refused

**Found by** an independent test of the clients. Version 0.3 and stock Spark are right.

**How it showed.** `sha2(phone, 256)` over a CSV failed with `UNREADABLE_COLUMN`, and so did `md5(id)` in a batch. `year(ts)` and `datediff` failed if a JSON string had an offset.

**Cause.** [The check of inferred text](inferred-text.md) refused every cast that Spark adds, unless the survey knew it to keep all values. That included the cast to bytes, which keeps any text. It let a function take the day only of a time without an offset.

**Fix.** Both are allowed. The day is the one that is written, as in Spark, in 0.3, and under `to_date`.

**Tests.** `InferredTextTest.itsBytesMayBeHashed` and `aFunctionOfDaysTakesTheDayAsItIsWritten`.
