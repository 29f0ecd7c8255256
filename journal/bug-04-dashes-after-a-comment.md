# A rule of dashes after a bracketed comment broke a batch of 0.3

**Found by** an independent test of upgrades.

**How it showed.** A batch with `------` or `--note` between a `/* */` comment and its statement was refused. Its checkpoint could not be continued either, since mending the comment changes the statement's text.

**Cause.** In 0.3, `/*` began a statement. The new lexer lets a join follow it too, and so took such a line for a join that begins with an option.

**Fix.** After a bracketed comment, such a line is a comment unless it has `--out` or a backslash. A statement must then follow, or else a join whose first line lacks its backslash would silently lose that line's options.

**Test.** `BatchLexerTest.dashesAfterABracketedCommentNeedNoBlank`, which failed without the fix.

**Cost.** None.
