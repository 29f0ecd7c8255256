# The fourth loss of an executor in one stage made a write start over

**How it showed.** From SQL without the plugin, six executors were replaced in turn, one every 17 s. After 105 s the write started over, profiled and routed both tables again, and ended after 165 s. The result was exact.

**Cause.** Spark gives a stage up after four attempts that lost shuffle blocks. `RetryPolicy` submits such a stage again if the failure points at machines, but looked for that among its causes. This failure has none: Spark quotes the fetch failure in its message.

**Fix.** `JobFailures.leavesStageSound` knows that message. As after any failure of a machine, the stage is submitted again only while each submission finishes some work.

**Test.** `RetryPolicyTest.andLikewiseAfterItHasLostShuffleBlocksFourTimes`, with the message of that run.
