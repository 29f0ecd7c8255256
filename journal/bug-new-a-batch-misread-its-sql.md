# A batch misread some of its SQL, and could be an hour off

**How it showed.** Three were suspected from reading, and tests confirmed them.

1. If a batch began in the second of autumn's two equal hours, `TIMESTAMP 'now'` was an hour before `now()`.
2. Where double quotes enclose names, the column `t.date "today"` was taken for a literal, and the batch was refused.
3. A statement with the raw string `r'\'` swallowed the next one, and the batch was refused. So it was for a quote in a nested comment, for a string that goes on after a backslash, and for a `SET` of a glob before a hint.
   The same mistake could put the batch's time into a string, or leave it out of a literal. `--select` did not know raw strings either.

`DATE 'today UTC'`, and a comment between `DATE` and its string, also read the clock.

**Cause.** `FixedTime` wrote the local time without its offset. And three regular expressions each had their own idea of a string and a comment, and none had Spark's.

**Fix.** A literal that stands for an instant gets the instant. `SqlText` has the one definition of strings and comments, and Spark says which words are times. A `SET` that ends on its own line is not looked at further.

**Test.** In `SecondRunTest`: `theTimeMayLieInTheRepeatedHourOfAutumn`, `aNameInDoubleQuotesIsNoTime` and `theTimeGoesIntoEveryLiteralAndIntoNoString`. `BatchCommandTest.findsTheEndOfAStatementAsSparkWould` and `OutputColumnTest.aRawStringMayEndInABackslash`.

**Cost.** None. Comments may nest eight deep.

**Found by** reading the code.
