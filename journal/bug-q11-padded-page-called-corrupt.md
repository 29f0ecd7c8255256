# Q11: an intact file of fastparquet's was called corrupt

**How it showed.** A file with INT96 times, some nulls and a page of over 8 MB failed with `CORRUPT_INPUT`. Spark and pyarrow read it.

**Cause.** A task that needs only part of a large page copies as many values as it has rows, or all that are left. With nulls there are fewer values
than rows, and fastparquet ends a page with eight zeros, which are not a whole value of twelve bytes.

**Fix.** `PlainDecoder.keepOnly` stops before a value that does not fit. A page that really is cut short still fails when that value is read.

**Test.** `PlainDecoderTest`.

**Cost.** None.

**Found by** the review of 0.2.0.
