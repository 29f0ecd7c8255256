# Progress and Spark's metrics

**Decision.** Our tasks report rows and bytes in Spark's own task metrics, and progress is computed from those same metrics as
they arrive in the executors' heartbeats. The time left comes from the pace of the current stage alone. After 15 s without any
advance the display says so, and gives no time.

**The problem.** In 0.1 progress counted finished tasks. A join of `right.t <= left.t` on one key of 200,000 x 100,000 rows has a
few long tasks, so it stayed at 45%. The time left was the time so far, scaled by the share left, so it only grew; and it looked
just the same in a job that hung. Separately, Spark's UI and listeners saw 0 for our input and output, and a shuffle frame of
4,096 rows as one record.

| how the driver learns of a running task | |
| --- | --- |
| Finished tasks only | What 0.1 did. |
| An accumulator of our own, with the work of each task | Needs a path to the scan, the shuffle writer, the kernel and the writer. The writer is the hard one: a tile of 10^11 pairs is one call. |
| Messages of our own | Needs the plugin, which is optional. |
| Spark's task metrics in heartbeats | Chosen. They had to be right anyway. Only the pairs that a condition tests have no metric, and get an accumulator, `pairs joined`. |

A task's work is its rows, plus its pairs at 1/8 of a row if they are tested and 1/1,024 if they leave as tiles. These two weights
are rough guesses; they only balance unlike tasks of one stage. A task's planned pairs are an estimate, so beyond 95% of them its
share approaches 100% without reaching it: it still advances, and is not taken for hung.

A spread tile counts only the pairs that pass, and there each weighs as a whole row. At 1/8, its planned work was mostly the rows
that it reads, which the heartbeats showed only at the task's end: a twentieth of the join showed as a fiftieth. `ProgressTest` then
passed only where the stage before had happened to show some progress. It missed in 10 of 56 runs in warm JVMs, and now in none.

Heartbeats come every second in embedded Spark, where we set that, and every 5 or 10 s on a cluster. Hence the 15 s.

**A wrong guess.** At first each stage kept its fixed share of the job, and `join 1` ended at 94%. But a key under a band is often
cut by range and joined only in round 2, which then spent the whole job between 94% and 97%. Now a stage shares what is left with
the pairs that are known to wait for later rounds. A test stops the join after a twentieth of all pairs, in either round, and
expects to see that. It later caught the same fault again: a tile that proves too heavy ends at once and is joined in a `spread`
stage. So a product's task that did under half of its planned work counts only for what it did.

**What remains untrue.** Up to the end of the routing, the shares are those of a typical job, and the time left knows nothing of a giant product.
Pairs of keys that lie in buckets are only partly planned, so a join of many such keys runs ahead of itself within each task.

**Metrics.** A test writes one full join with stock Spark and with the extension. Input records of the map tasks, shuffle records written
and read, output records, the scan nodes' rows, files and sizes, and the write node's rows and partitions are equal. Output bytes equal the files'
sizes. Input bytes are what Hadoop counts for the task's thread, as in Spark; tasks that share a row group read some of it twice. The profile's tasks
report their own reading, so a job's total input is somewhat above the tables' size. The scan nodes' figures are set on the driver after
the join, so that the profile and reruns do not count twice. They have no scan time.
