# A test of failover timed HDFS's own start

**How it showed.** `ActiveNameNodeProviderTest` ran into its limit of 60 s, once, at a load average of 160 on 32 cores.

**Cause,** most likely: the limit included the start of two name nodes. The time ran out at the client's first call, and that run has no timings. In three later runs on that machine, the start took 76 to 80 s, and all that the test is about took just over 3 s.

**Fix.** The name nodes start before the clock does, and the rest has 30 s. Without `ActiveNameNodeProvider` the test still fails, since a call to the frozen name node never ends.

**Found by** a full run of the checks.
