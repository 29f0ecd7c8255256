# The command line refused to order UUIDs, names with digits and JSON's ISO dates

**Found by** an independent test of the fix for [times that were ordered as text](bug-03-f02-times-ordered-as-text.md).

**How it showed.** `min(uuid)` of a CSV and `d >= '2027-01-06'` of JSON failed with `UNREADABLE_COLUMN`. The same rule let `9 kg` and `10 kg` be ordered as text beside enough rows of `unknown` (K18).

**Cause.** The rule only counted digits and letters, and the mark of a column said nothing about its spelling.

**Fix.** `TextValues` takes codes and ids for words, and looks for quantities that share a unit. `TextMark` records the one spelling of ISO times, for nested fields too. [The design](inferred-text.md) has the options.

**Test.** `InferredTextTest`, whose `namesAreOrdered` has `7-Eleven` again.

**Cost.** Periods that look like codes, such as `Q4-2026`, are ordered as text, as they were in 0.3.0. The survey matches a pattern on each value that has a digit; its time was not measured.

**Later.** An independent test found that `concat(substr(ts, 1, 10), ' 12:00:00')` kept the spelling of `ts`. Functions that rewrite text now drop it. `ts > '2027-01-05'` still keeps midnight, as text does; refusing that would also refuse `BETWEEN` on `substr(ts, 1, 10)`.
