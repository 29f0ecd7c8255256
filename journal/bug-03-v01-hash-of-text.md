# V1: `verify` approved changed text

**Found by** an independent test of `verify`.

**How it showed.** A result in which every id `0000000000000002` had become `0000000900000007` was verified.

**Cause.** DuckDB's `hash` of text keeps a difference in each eighth byte within eight bits, so two such differences cancel once in 256. Blobs, nested values and wide decimals used the same hash.

**Fix.** All of those are hashed by MD5 first. The key of a cached reference holds the query, so older ones are not used.

| hash of 9 million ids, on two threads | seconds |
| --- | --- |
| `hash` | 0.05 |
| `md5_number_lower` | 3.29 |
| the upper half of `md5_number`, which was chosen | 0.65 |
| `hash(sha1(...))` | 0.80 |

**Test.** `VerifyCommandTest.catchesASimilarText`.
