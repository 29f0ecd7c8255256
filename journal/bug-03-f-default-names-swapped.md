# `schema` swapped the default names of a CSV without a header

**Found by** an independent test of the input formats.

**How it showed.** With `header=false` and `schema=_c1 DECIMAL(9,2), _c0 STRING`, the first column was `_c1`.

**Cause.** A schema that lists all columns names them by position.

**Fix.** It does not if all its names are default ones.

**Test.** `DeclaredTypesTest.theDefaultNamesKeepTheirPositions`.

**Cost.** None.
