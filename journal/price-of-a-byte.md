# Smaller encodings where a result is replicated or remote

**Decision.** Unless the result is on a local disk, a faster encoding must save 30 ns for each byte that it adds.

**The problem.** `EncodingChooser` spends up to 7% more bytes wherever that saves any time. On HDFS each of those bytes crosses the network twice, and is encrypted and stored three times.

**The options.** Always taking the smallest candidate would pay any time for a single byte. A price keeps the trades that are very good, and needs no second rule. The price is an estimate: two hops at about a gigabit a second for each core,
and their encryption. It was 20 ns for the figures below, and [rose with the matching of high bytes](high-bytes.md), which has the current ones. Differences of over 28 bits would save more, but [fastparquet misreads them](bug-q15-fastparquet-misreads-wide-deltas.md). No reader meets a new encoding.

**What it gains by itself.** In one pair of cold runs on busy cores, the result of `enrichment` at scale 1 fell from 249.8 to 239.7 MB. Encoding and compressing took 4.6 and 5.0 CPU seconds. Nothing was timed on a cluster.
