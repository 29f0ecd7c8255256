# Q15: fastparquet read our delta-encoded times wrongly

**How it showed.** It was seen once, and is easy to repeat. Of the `nightly` workload's result at scale 0.03, with 16.9 million rows, fastparquet
2026.11 gave 722,287 wrong values of `clicked_at` and 492,715 of `shown_at`, without an error.

**Cause.** The fault is fastparquet's. It unpacks `DELTA_BINARY_PACKED` through a 64-bit buffer, which overflows if a difference has 29 bits or more.
It misreads pyarrow's files from the same width on, and reads them rightly up to 28 bits.

**Fix.** A page of integers whose differences need more than 28 bits is written as `PLAIN`. The trial of encodings sees the same pages, and so chooses
with their real sizes. fastparquet now reads every integer and time of that result as pyarrow does. It has no decoder for delta-encoded strings, and
says so; `spark.evenjoin.deltaEncodings=false` avoids those.

**Test.** `EncodingsTest.wideDifferencesAreNotDeltaEncoded`.

**Cost.** That result grew from 17.0 to 17.9 MB, by 5.7%. Such columns now go through zstd, which takes longer; the time was not measured, and the
published benchmarks are from before this change.

**Found by** the review of 0.2.0.
