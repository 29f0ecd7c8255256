# A CSV with only its header could not be joined on a number

**Found by** an independent test of the input formats.

**How it showed.** A left join with an empty export failed with `INCOMPARABLE_KEYS`.

**Cause.** A column without values is text.

**Fix.** The survey marks such a column, and as a key of `join` it is cast to its partner's type.

**Test.** `OtherFormatsTest.joinsACsvThatHasOnlyItsHeader`.

**Cost.** None.
