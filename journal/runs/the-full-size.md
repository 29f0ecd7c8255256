# The customer's job on 400 machines

## The questions

One machine has no network between its cores and no copies of its result, so it cannot answer these:

1. On 16 machines of two cores, each with its share of the full size, where does the time of `nightly` go? Do smaller encodings or a compressed shuffle pay there?
2. Does the look-back resume after its driver's machine has died, when the same command runs on another machine?
3. On twelve machines of four cores, how do the logs of 0.3 compare with tuned Spark, and do the smallest encodings save time?
4. Does the customer's job run? That is 40 billion x 12 billion rows on 400 machines, verified, in at most 120,000 core-seconds.
