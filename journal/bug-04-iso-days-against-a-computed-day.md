# ISO days could not be compared with a computed day

**Found by** an independent test of the clients.

**How it showed.** `day >= date_format(date_sub(DATE '2027-01-06', 1), 'yyyy-MM-dd')` on the ISO days of a JSON file failed with `UNREADABLE_COLUMN`. The same filter with a quoted day worked, and so did both in 0.3.

**Cause.** The check runs before the optimizer, and knew only a literal's form.

**Fix.** It evaluates any constant expression. One that cannot be evaluated yet is refused, as before.

**What is left.** `hour > 9` on the text `09` and `10` is still refused, since only a column without leading zeros is converted unasked. `hour > '09'` and a cast work.

**Test.** `StatementInputsTest.isoDaysAreComparedWithAComputedConstant`, which failed without the fix.

**Cost.** None.
