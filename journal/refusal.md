# Refusing a result that is too large

**The problem.** The 3% key at full size makes 4.3e17 rows, and must be refused at once. But a job that fits must never
be refused, and an ordinary job must not pay for the check.

**Rows are easy.** The profile's estimates only decide whether to look closer: within four times of the limit, a second
pass counts the frequent keys exactly, and the refusal rests on that count. `BoundedJoinTest` holds that an ordinary job
runs no such stage, and `RefusalTest` that one row decides.

**Bytes are not.** Three ways were considered.

| way | for the 3% key at full size | |
| --- | --- | --- |
| the tables' bytes a row | 45 B x 4.3e17 | 5,000 times too high. It would refuse `three-percent` 1 as 4.9 TB; that takes 1.5 GB. |
| a proof, from what the writer must spend on any row group | about 5 TB: headers of 6.4e9 row groups of 12 columns | True, and useless: 400 machines have that free, so the headline case would run until the disks filled. |
| write blocks of the real rows | 0.008 B x 4.3e17 = 3.4 PB | Chosen. |

The first two lines are arithmetic. No better proof exists, since a product of constant columns really does cost only its
headers. So eight blocks, spread over the exactly counted pairs, go through the real writer at its largest row groups, and
the bound is half the cheapest of their rates. If the blocks were drawn at random, half of all blocks would cost more than
that cheapest one in 255 cases of 256. They are not quite random (each is where a scan task's rows of the key begin), so
this is a measurement with a margin and not a proof. `--max-output-rows` replaces it, should it ever be wrong.

`explain` predicted 1.43 GB for `three-percent` 1, and 1.5 GB were written. `BoundedJoinTest` gives five kinds of values,
from constant to random, exactly the space that they take, and none is refused.

**Before the routing, not after.** The routing's exact counts come free, but only after about half of an ordinary job's
time, and its shuffle on the same disks. The count and the trial read the keys once more and a few thousand rows.

**Conditions.** Nothing certain is known of what a condition lets through, so such a join is only stopped by what it has
made. Letting each task watch its own rows is not enough: every core may then make the whole limit first. The driver adds
up running tasks from their heartbeats, taking the most of any attempt so that a rerun is not counted twice. A join of 108
billion candidate pairs under a limit of 500 million stopped 37 s after its start, on 8 cores.

**A condition, and no row limit.** Such a join used to fill the disk and end with `DISK_FULL`, which says to try again.

| way | |
| --- | --- |
| Extrapolate from the tasks that have ended | An estimate. Tiles differ in what a condition leaves of them by any factor. |
| Stop when the bytes written pass the free space at the start | Never happens if the shuffle or a third copy shares the disks, and wrong if another job has freed some since. |
| Let the disk fill, and then ask whose fault it was | Chosen: it is the only one that is a fact. |

The result is to blame if its files hold over half of what was free once the input had been routed. On a disk of 315 MB it
held all of it. On three data nodes of 5.5 GiB it held 4.4 of 8.3 GB: HDFS keeps three copies where we count the two that a
commit needs, and a data node takes no block into its last GiB, which the name node nevertheless reports as free. So with under
about 4 GiB free on each node, the error stays `TOO_FEW_MACHINES`, as it did in a try with 1.8. The price of never guessing is a
disk that is full for a moment; `--max-output-rows` stops such a join sooner.
