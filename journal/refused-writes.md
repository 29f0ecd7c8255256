# A store that refuses writes

**Decision.** When HDFS refuses a task's file, the stage's unfinished tasks are submitted again, until none has finished for the timeout. The job then fails with
`WRITES_REFUSED` and HDFS's own words. It starts over only if it has also lost workers.

HDFS reports full data nodes in the same words as dead ones. So a full store was taken for lost machines: the job started over three to eight times, shuffle and all, and ended with
`TOO_FEW_MACHINES` while every machine was up.

| option | |
| --- | --- |
| Fail at once | Data nodes that restart, and a name node that leaves safe mode, would fail jobs that now survive. |
| Write a small file before each new attempt | A store that is nearly full takes the small file and refuses the large ones. |
| **Keep the shuffle, and try the stage again** | Chosen. It is what the stage already did for input that is out of reach. |

`RefusedWritesTest` has a store that refuses for ever, and one that refuses twice. Both made the old code shuffle again.
