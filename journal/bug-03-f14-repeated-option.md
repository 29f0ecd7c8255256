# A repeated option replaced the first

**Found by** an independent test of the input formats.

**How it showed.** With a second `--option schema=...`, the key was inferred after all, and `17` matched `17.0`. With a second `nullValue`, the keys `NA` matched each other.

**Cause.** The options were collected in a map. So were `--partition`, and `--table` and `--result` of `sql`.

**Fix.** `NamedValues` parses them all. Every `schema` adds its columns, also that of one table to that of both. Any other name that is given twice with different values is `BAD_OPTION`.

**Test.** `OtherFormatsTest.aRepeatedOptionIsCombinedOrRefused`.

**Cost.** A table's own `schema` no longer hides the common one.
