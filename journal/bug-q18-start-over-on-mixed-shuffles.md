# Q18: a write that started over reused half-recomputed shuffles

**How it showed.** After a kill in `join 1` the write noticed `NOT_REPEATABLE`, started over, and committed wrong counts in 5 of 9 runs.

**Cause.** Each attempt ran the same physical plan, whose shuffles Spark had by then mended from two computations. For the same reason, a write over
two of our joins failed ten times if the lower one differed.

**Fix.** Each attempt first discards the stale shuffles under its sides ([Q1](bug-q01-mixed-copy.md)). If the attempts still end in `NOT_REPEATABLE`,
`StartOver` plans the write anew, which also runs a lower join anew.

**Test.** `LostShuffleTest.ourWriteCommitsOneComputationOfTheSide` and `ourWriteStartsOverWhenAJoinUnderItDiffers`.

**Cost.** An attempt after a loss computes more of the side again.

**Found by** the review of 0.2.0.
