# The fourth loss of an executor in one stage made a write start over

**How it showed.** From SQL without the plugin, six executors were replaced in turn, one every 17 s. After 105 s the write started over, profiled and routed both tables again, and ended after 165 s. The result was exact.

**Cause.** Spark gives a stage up after four attempts that lost shuffle blocks. `RetryPolicy` submits such a stage again if the failure points at machines, but looked for that among its causes. This failure has none: Spark quotes the fetch failure in its message.

**Fix.** `JobFailures.leavesStageSound` knows that message. As after any failure of a machine, the stage is submitted again only while each submission finishes some work.

**Test.** `RetryPolicyTest.andLikewiseAfterItHasLostShuffleBlocksFourTimes`, with the message of that run. On real executors with `spark.stage.maxConsecutiveAttempts=1`, one kill made the write start over and take 121 s. With the fix it went on, and took 85 s.

**What is left.** Three later runs under the same churn took 199, 129 and 115 s, where the job takes 69 to 87 s without faults. In the slowest, the machine was so crowded that a replacement took 30 s or more to start.
While lost mappers run again, a third to two thirds of the cores' time is idle, and many attempts are declined. The likely cause is the cap of `route 1`, which still applies to them.
