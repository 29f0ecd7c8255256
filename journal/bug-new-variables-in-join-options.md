# Spark substituted `${...}` in the expressions of `join`

**How it showed.** `--left-filter "day = ${env:DAY}"` committed the rows of day 1. With `DAY=2` the same command said `already_committed`, and the result kept day 1.
In `--select "replace(url, '${AUCTION_PRICE}', '7') AS filled"` the macro became the empty string, so the rows were wrong.

**Cause.** A session's parser substitutes variables, and the manifest has the text from before that.

**Fix.** `FixedQuery.parsed` uses the parser without variables. The documents had said that there are none.

**Test.** `ExpressionsTest.anExpressionHasNoVariables`.

**Cost.** A command that relied on such a variable now has a syntax error, or inside quotes the plain text. Let the shell substitute it, or write the join as a statement.

**Found by** an independent test of the operator's tools.
