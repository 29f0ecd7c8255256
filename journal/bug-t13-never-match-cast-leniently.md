# T13: `--never-match 2027` also stopped the date 2027-01-01 from matching

**How it showed.** With the keys `id,day`, rows of that day lost their partners. Likewise `0` stood for false, `1f` for 1.0, and 16777217 for the
float 16777216.

**Cause.** The value was cast to each key's type, and Spark's casts complete, cut and round.

**Fix.** `Placeholder` says for each type whether the text is exactly a value of it. The join and `verify` both ask it, since it is part of the join's
definition.

**Test.** `NeverMatchTest.appliesOnlyWhereTheTypeHoldsItExactly`, which also verifies each result.

**Cost.** Loose spellings, such as `2027-01` for a date or `no` for false, and values for an interval are now refused.

**Found by** the review of 0.2.0.
