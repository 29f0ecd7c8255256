# A filter on ORC lost rows

**Found by** an independent test of the input formats.

**How it showed.** An equality on half-width katakana kept 0 of 1,000 rows if the column also had an emoji. `hour = 1` kept 0 of 40 under pyarrow's Bloom filter. Stock Spark loses them too.

**Cause.** ORC finds the bounds of text in the order of UTF-8, and its reader compares them in that of UTF-16. pyarrow's Bloom filter of a `TINYINT` lacks values.

**Fix.** `OrcFormat` hands ORC's reader no filter. A list of safe types and writers would have been one more guess.

**Test.** `OrcFilesTest.aFilterDoesNotTrustTheBoundsOfText` and `aFilterDoesNotTrustABloomFilter`.

**Cost.** A filtered ORC input is read whole, apart from partition folders. That was not timed.
