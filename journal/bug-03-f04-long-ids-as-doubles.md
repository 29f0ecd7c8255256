# Ids of 20 digits were compared as doubles

**Found by** an independent test of the input formats.

**How it showed.** One leading zero made a column of SIM numbers text in one CSV, while it was `DECIMAL(20, 0)` in the other. `sql` and `--where` gave 10,000 pairs for 100.

**Cause.** Spark compares text with a decimal as doubles. Only the keys of `join` were checked.

**Fix.** `NumbersAsText` refuses every cast of such text that the user did not write. That alone would have left the bug to whoever follows the error and declares the column as `STRING`, or compares the decimal with a quoted id.
So `ImplicitCasts` also refuses any comparison that rounds both a long decimal and text.

**Test.** `InferredTextTest.isNotConvertedUnasked` and `longNumbersAreNotRoundedToMeetAnyText`.

**Cost.** `sum(price)` over text needs `schema` or a `CAST`.

**Later.** An independent test of this fix found that `UNION` and `EXCEPT` of such ids with text still went through doubles: 1 row for 100. The check now covers set operations, `coalesce` and `CASE` too.
It also covers the elements of `array` and `map`, and casts inside nested types. Spark itself rejects `=`, `array_contains` and map lookups between such types.
Another test found 5,000 pairs for 50 under `coalesce(id, '')`. A short constant was exempt everywhere, and is now exempt only in a comparison.
`id IN ('0', 12345678901234567890)` rounded two long numbers, so the exemption also needs all operands but one to be short.
