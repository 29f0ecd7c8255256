# Wide row groups, large footers and large values

**Decision.** The tasks of a scan share a footer and a wide row group's dictionaries. A task asks for large buffers before it allocates them, and waits if Spark refuses them and the executor's `Overdraft` is used up.
No join is left to Spark in a form that we know would exhaust its heap.

## The problem

Each task decoded all the column chunks of a footer, and held all the dictionaries of its row group. When Spark refused it the memory, [it went on](task-guarantees.md#memory). So a file of 1,000 columns and 1.4 GB needed a heap of 16 GB on eight cores, where stock Spark finishes in 8.

## Footers

`FooterIndex` walks the footer's bytes once, notes where each column chunk is, and has Thrift decode the rest. A chunk is decoded when somebody asks for it.
Thrift's own skipping was not used, since it makes an object of each field that it passes. Damage in the chunk of a column that is not read is now noticed only if it breaks the structure or makes chunks overlap.

The tasks of one scan in a JVM share the index. Each still opens the file, checks its version, and compares the footer's last 32 kB; without a version it compares all the bytes. So an index never serves another file. Only open files and one soft reference hold it.

## Dictionaries

Tasks that read parts of one row group share its dictionaries if those have 32 MB together. Smaller ones are cheaper in each task's reused arrays. They are counted, and dropped when the last reader leaves the row group. A weak reference would have let them outlive a file that was replaced by one with an equal footer.
A task that translates a dictionary to the job's ids copies its entries first.

## Waiting

| option | |
| --- | --- |
| Fewer scan tasks, planned from the footers | Not built. A footer does not show one large value among small ones, and other jobs share the executor. |
| Retry after an `OutOfMemoryError` | Not built. The error hits any thread, and Spark ends the executor. |
| Wait for Spark's grant | It never comes: a task gets at most its share of the pool. |
| **An overdraft of a fifth of the heap, and one task beyond it** | Chosen. A task that Spark serves in full never touches it. |

A task asks at three points: by the footer when it opens a row group, by the header of a page of over 8 MB, and before it hands on a row of over 16 MB, for six copies of that. The six are a count from the code that the cases below bear out, and were not measured one by one.

- **The oldest debtor goes first.** With a plain queue, each task would pass the first point in turn, and all would wait at the second with their pages in hand.
- **A debtor that computes nothing for 10 s is not waited for.** It may hang, or wait for the waiter through Spark's memory manager or a shared table. So no cycle can last.
- **A task of the join ends after a unit for which it is overdrawn.** Its writer keeps the grown buffers, and it would otherwise claim units until the stage ends while the others wait.

Our wrong guess was that the scan's wait would be enough. It was for a streamed join, but behind a shuffle the same values still exhausted 4 GB until the join's tasks asked too.

## Measurements

Single runs on eight shared cores of a busy machine, in CPU seconds, of which any job costs about 20. The first table's results were compared with DuckDB's rows. The figures of 0.4 are from an earlier run of the same cases.

| case | 0.4 | now | at a tenth of the size | DuckDB |
| --- | --- | --- | --- | --- |
| 4 of 500 columns, 1,000 row groups in one file | 159, and 41 as 50 files | 28, and 32 as 50 files | 20 | 2.4 |
| 1,000 columns of doubles in one row group | needs 16 GB | 39 in 4 GB | 23 | 13 |
| eight values of 100 MB | needs 8 GB | 35 in 4 GB | 25 | 14 |

In a profile of the second case no task waited, so sharing alone mends it. The third shares nothing, and is mended by waiting. What skipping and sharing each gain in the first was not measured.
Of these further cases only the number of rows was checked:

| case | streamed | shuffled |
| --- | --- | --- |
| eight values of 100 MB, 4 GB | 34 | 64 |
| the same, 2 GB | 37 | 63 |
| each among 5,000 short values, 4 GB | 33 | 59 |
| the same, 2 GB | not run | **out of memory** |
| four files of 400 columns with dictionaries of 1 MB, 2 GB | 78 | 64 |

In the case that fails, we think that the tasks are admitted for their pages before anything shows that a page is one value, and wait for the copies with those in hand. Taking every oversized page for one row would make ordinary long text wait.

## Joins that Spark would run

**A compact result.** 40 million rows in 4.4 MB were broadcast by the next join. `SizeResultsByRows` now counts a table of our files as at least a byte for each value, from up to 256 footers, if it is small enough for that to matter.
A hint against the broadcast would not have covered joins without a key, or `minJoinBytes`, and would have kept adaptive execution from broadcasting what a filter leaves. A subclass of the relation is lost when Spark copies it. So the rule sets the statistics that the plan's node caches, before our first rule that asks and again before each planning.
The rows' width in memory would have stopped the broadcast of ordinary small results. Files that were renamed, and tables of Delta, are not recognised.

**A full join.** Spark's generated code holds all the pairs of a key, so one of 4,000 x 4,000 rows ended a JVM of 1 GB. `Benefit` takes the join once those exceed half of a core's share of the heap, even under a condition that few may pass.

## Not done

- The writer's least memory, Spark's own reader of single columns, and the copy of a computed side do not ask before they allocate.
- A filter on statistics still has the driver decode a whole footer, once.
