# From 16 workers to 400

Each worker had 5 million rows a side of `nightly`, so perfect scaling is the same time at every size. All figures are single
runs on one-core virtual machines, read from Spark's event log; [the benchmarks](../docs/benchmarks.md#on-400-machines) have the later ones.

## 100 workers: a block costs a millisecond, whatever it holds

16 workers took about 65 s, and 100 took 202 s. Most had finished the join stage after 84 s, but it lasted 163 s: one task
fetched 76,057 blocks that held 26 MB in all. Three mistakes met in it.

| mistake | fix |
| --- | --- |
| We added the rows that the sample may have missed to both sides of a key. They grow with the mappers, and their product alone made 581 keys hot, some of two rows. "Calling it hot costs little" was wrong: it costs a block from every mapper. | Add them to one side at a time: 73 keys. |
| Light tiles were packed into one task by rows and pairs alone. | At most 1,024 parcels too; and placement counts a light task as a quarter of an average one, lest one worker get them all. |
| Buckets of 24 MB and two mappers for each core and side made about 10,000 blocks a worker, of 35 KB. | Above 64 cores, one mapper; above 1,000 buckets, only as many as memory and balance need. |

Together, and with the compiler's new directives, they gave 124 s; we did not time them apart. On paper only, we rejected a shuffle
in two levels and a fetch service of our own. Either would bring a bucket's blocks down to one for each worker, and it is now two.

## 400 workers: something is always broken

Under load, a few machines at a time lost their links to some of the others, for seconds or for minutes. The lookouts found them:
in the first run they cut off eight, as many as the network itself reported. But three things had not been built for that.

| what we saw | fix |
| --- | --- |
| Above 256 files, a plain Spark job read the footers. It ran on two workers that were cut off, and took 95 s. When all went well, it took 3 s a table. | The driver reads them, on 64 threads: under 1.2 s for 1,600 files. |
| One bad machine makes every other the end of a broken link, so all knocked on all, every second. An idle worker had 11,000 sockets. | Only the 8 with the most broken links are suspects. |
| Workers were cut off for as little as one or two seconds, and each time all 400 running tasks were cancelled: 2,400 in one run. | A second more of patience for every 32 workers: 390 in the next run, for one real fault. |

The last two took routing from 63 s to 28 s, but the whole job only from 189 s to 183 s: its one real fault came in the join stage.

## A tenth of the workers away hides some block

With three copies at random and 40 of 400 machines away, each of 1,600 blocks is hidden with a chance of 0.1%, and so some block
with a chance of 80%. The first fault run met one, waited its 60 s, and failed just as the machines were starting again.
A job now waits one more patience for input for every 100 workers. The same faults then gave a verified result.

Had those machines been lost for good, so would the input. Placing copies within small fixed groups would make that far rarer;
it is HDFS's choice, and we have not tried it.

## What gained nothing, on 16 workers

| | seconds | against 60.3 and 60.7 |
| --- | --- | --- |
| two tasks at once on each core | 61.0 | The fast machines were idle for 45% of the job, and now for 30%; the job ended no sooner. |
| that, and no optimising compiler | 67.7 | Routing was 2 s faster, and joining 12 s slower. |

The data nodes had just been restarted for both, which may have hidden a small gain.

## What came of it

- We took the cancelling of running tasks for the largest cost that was left. It was [broken links and one slow machine](broken-links.md).
- A hidden input block still started the job over, and a run with a tenth of the workers away took 491 s. A stage now keeps its finished
  tasks and is submitted again (`run/Setbacks`), and such a run took 170 s. We did not look at whether that one met a hidden block.
- [Many hot keys](many-hot-keys.md) and [`verify`](verify-on-workers.md) have entries of their own.
- Whether it helps that executors connect to each other while they route is still not measured.
