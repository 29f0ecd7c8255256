# Refusing a result that is too large, before any row moves

**Decision.** A join is refused on an exact count of its frequent keys, and on a trial write of real rows for its size in bytes.
Both run only when the estimate is near a limit. Under a condition nothing is certain in advance, so such a join is stopped only
by what it has produced.

**Since 0.1.** The lower bound comes from [a new predictor](prediction.md). It can also refuse a join under a condition, after the
map stage and before any row is written.

## The problem

One key on 3% of both tables, at production size, makes 4.3e17 rows, and must be refused at once. But a job that fits must never
be refused, and an ordinary job must not pay for the check.

## Rows

The sample's estimates decide only whether to look closer. Within four times of the limit, a second pass counts the frequent keys
exactly, and the refusal rests on that count. Tests check that an ordinary job runs no such stage, and that one row decides the
outcome.

## Bytes

We considered three ways to bound the result's size. The first two lines are arithmetic.

| way | for that key at production size | |
| --- | --- | --- |
| The input tables' bytes a row | 45 B x 4.3e17 | 5,000 times too high. It would refuse the [`three-percent`](../workloads/README.md) workload at scale 1 as 4.9 TB; that takes 1.5 GB. |
| A proof, from what the writer must spend on any row group | about 5 TB: the headers of 6.4e9 row groups of 12 columns | True, but useless. 400 machines have that much free, so this very case would run until the disks filled. |
| **Write samples of the real rows** | 0.008 B x 4.3e17 = 3.4 PB | Chosen. |

No better proof exists, since a product of constant columns really does cost only its headers. So eight sample tiles, spread over
the exactly counted pairs, go through the real writer at its largest row groups. The lower bound is half the cheapest of their
bytes a row.

If the samples were drawn at random, then in 255 cases of 256, half of all such tiles would cost more than that cheapest one. They
are not quite random: each is taken where a scan task's rows of the key begin. So this is a measurement with a margin, and not a
proof. Should it ever be wrong, `--max-output-rows` replaces it.

`explain` predicted 1.43 GB for `three-percent` at scale 1, and 1.5 GB were written. A test gives five kinds of values, from
constant to random, exactly the space that they take, and none is refused.

## Why before the map stage

The map stage's exact counts come free. But they come only after about half of an ordinary job's time, and after its shuffle has
been written to the same disks. The count and the trial write read only the keys once more, and a few thousand rows.

## A condition, with a row limit

Nothing certain is known of how many pairs a condition lets through, so such a join is stopped only by the rows that it has made.
It is not enough for each task to watch its own rows, because every core may then make the whole limit first. So the driver adds
up the running tasks' rows from their heartbeats. For each task it takes the largest count of any attempt, so that a rerun is not
counted twice. A join of 108 billion candidate pairs under a limit of 500 million stopped 37 s after its start, on 8 cores.

## A condition, without a row limit

Such a join used to fill the disk and end with `DISK_FULL`, which wrongly advises running it again.

| way | |
| --- | --- |
| Extrapolate from the tasks that have ended | Only an estimate. What a condition leaves of one tile and of another can differ by any factor. |
| Stop when the bytes written pass the free space at the start | That never happens if the shuffle or a third replica shares the disks, and it is wrong if another job has freed space since. |
| **Let the disk fill, and then find out what filled it** | Chosen: it is the only one that rests on a fact. |

The result is to blame if its files hold over half of the space that was free once the input had been shuffled. On a disk of
315 MB it held all of it. On three data nodes of 5.5 GiB it held 4.4 of 8.3 GB, for two reasons. HDFS keeps three replicas, where
we count the two that a commit needs. And a data node puts no HDFS block into its last GiB, which the name node nevertheless
reports as free. So with under about 4 GiB free on each node the error stays `TOO_FEW_MACHINES`, as it did in a try with 1.8 GiB.

The price of never guessing is a disk that is full for a moment. `--max-output-rows` stops such a join sooner.
