# Beside Gluten, Comet and other columnar rules

**Problem.** A written join does the work of the projections, filters and lookups above it, and so must recognise them. Beside Gluten it failed with "Another extension has put ... between the join and its write".

| option | |
| --- | --- |
| Hide the join in a leaf while the other rules run | Not built. It works only if evenjoin is named first. |
| Write the rows of the changed plan | Not built. Products would be expanded, and the scans would lose evenjoin's reader and its check of file versions. |
| **Plan the write anew, without the other columnar rules** | Chosen. It needs no knowledge of the other extension. |

The new plan is not adaptive, and stages that had run under the old one run again. A class counts as foreign by its jar, since both engines put classes into Spark's packages.

Gluten's source showed a second fault. It puts a marker above the root while the columnar rules run, so `JoinBeforeOverwrite` did not see Spark's overwrite. That rule now looks below the root.

## Lost shuffles of another engine

**Problem.** Any other join keeps the engine's operators around it, and so does a write of Spark's rows. The checks of lost shuffles matched Spark's own class of exchange. Both engines also bring a shuffle manager,
under which outputs have no ages, so those checks were the only ones. With an exchange that shares only Spark's interface, one loss under a salted window gave lost and doubled rows, in a join and in a commit (`LostOffloadedShuffleTest`).

| option | |
| --- | --- |
| Put our checksums under the other engine's exchange | Not built. It takes only that engine's batches, and we do not know how it divides them. |
| Plan every write without the other engine | Not built. It would cost the engine and adaptive execution in every run without faults. |
| Trust an exchange that declares a hash partitioning | Not built. It saves a rerun after a loss, but rests on the engine keeping Spark's links to the logical plan. |
| **Any other exchange may come out differently** | Chosen. After any loss in such a plan, the join or the write is planned anew without the other engine, so that later losses are checked as usual. |

- Such a shuffle is found through Spark's interface alone: its statistics say whether it has run, and an RDD of no partitions gives its dependency.
- A side's second use may lose the shuffle after the join has ended, and only a checksum in the map tasks sees that. So such a join stays Spark's. A write above it is still checked.
- Another engine's scan fills a cache unseen. Any loss inside that cache is an error, which asks to cache it again.
- A round-robin repartition counts as one that may differ, since only Spark is known to sort first.
- `MapOutputsExec` took any exchange's output for rows, and `FetchInOrderExec` assumed that its exchange was still Spark's. Both now leave the reading to the engine.

**Left open.** An as-of join has no plan to fall back on, so outside a write it fails with `NOT_REPEATABLE` after such a loss. The cached blocks that another engine's scan reads are not checked for truncation.

**What was run.** Comet 1.2.0 on Spark 4.1 gave the right rows in four joins without faults, each read and written, and in ten with one loss under a salted window. Gluten was not run.
