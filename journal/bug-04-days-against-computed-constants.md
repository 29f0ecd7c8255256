# A batch refused ISO days against some computed constants

**Found by** an independent test of the last fixes. Version 0.3 commits the right rows.

**How it showed.** A batch over JSON refused `day >= left('2027-01-05 03:00', 10)`, and the same with `to_date`, `now()` less an interval, or `(SELECT '2027-01-05')`.

**Cause.** [The check of inferred text](inferred-text.md) needs the constant's spelling, and sees the plan before the optimizer. These expressions have no value until Spark's first rules replace them.

**Fix.** `Constants` applies those rules to the operand, and evaluates it if it is then a constant.
We did not use the session's whole optimizer, which would also list the tables of a subquery. A subquery over a table is still refused, since its spelling is unknown.

**Test.** `StatementInputsTest.andWithOneThatOnlyTheOptimizerComputes`, which was an expected failure.

**A wrong guess** was that `h > lpad('9', 2, '0')` on the JSON strings `09` and `10` had the same cause. It is refused against the literal `'09'` too, as the manual says of any figures in JSON's strings.

## What is left

An independent test of the fixes found these refusals. It was too late to test a fix, so none was tried.

- `date_add` and `date_sub` of an ISO time. By reading, Spark does not mark them as functions that cast their input, which is how [the check](bug-04-hash-of-inferred-text.md) knows a function of days. `aDayMayBeAddedToAnIsoTime` shows it.
- A constant that comes from a CTE, which `Constants` does not follow.
- The files of a table format's log itself, which [the check for such logs](bug-04-paths-in-statements.md) takes for a part of the table.
