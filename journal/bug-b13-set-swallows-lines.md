# B13: a `SET` swallowed the lines after it, and `now()` differed between lines

**How it showed.** After a `SET` without its semicolon, the next statement did not run, and the exit code was 0. Each line had its own `now()`. Both were reproduced.

**Cause.** Spark takes all text after `SET` for the setting, and reads the clock whenever it parses or optimizes a query.

**Fix.** A `SET` that goes on over a line is an error. The checkpoint keeps the time of its first run, and `FixedTime` puts that into each analysed plan, and into literals such as `DATE 'today'` in a statement's text.

**Test.** `OrderTest.aSettingWithoutItsSemicolonIsAnError`, `SecondRunTest.givesAllLinesOfAllRunsOneTime`.

**Cost.** In a second run, `now()` is the time of the first.

**Found by** the review of 0.2.0.
