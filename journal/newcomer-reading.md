# Reading the code as a newcomer

**Decision.** ARCHITECTURE.md must lead a reader who knows Spark, but not this project, to the code that answers a question. We tried three
questions, and each took three to five files. What stood in the way was mostly undefined words and comments without a subject, and those
were rewritten. Behaviour did not change.

## The problem

Authors cannot tell which of their words are private. So an independent reading, without the code or its history, started from
ARCHITECTURE.md, answered three questions, and then read the README and fifteen source files drawn at random. This is one reading, not a measurement.

## The three paths

### What pads an unmatched row of a hot key that is split over several tiles?

Each tile reports a bitmap of its matched rows. The driver takes their union and gives each shuffle block to one task of the stage `pad`,
which emits the rows that no tile matched.

Files, in order: `MatchedRows`, `PaddingPlanner`, `UnpairedRows`, `TileJoin`.

| in the way | mended |
| --- | --- |
| "Under a condition" was not defined. To a Spark reader the condition includes the equal keys. | It is in the glossary, as is "unpaired row". |
| Nothing named the place where a tile decides not to pad. | ARCHITECTURE.md names `TileEmitter`, and the stage. |
| `TileJoin`'s diagram showed padding tasks making pairs, and used "owns" and "shared" unexplained. | It is a table of the four kinds. |
| The glossary's tile is two chunks, but a `TilePlan` may also be a bucket or rows to pad. | The glossary says so. The classes keep their names. |
| `MatchedRows.addAll` relies on a block's frames being adjacent, and did not say so. | It does now. |

### What happens when an executor dies in the join stage?

Spark reruns its tasks and its lost map output. We stop preferring it, let the other workers take its tasks under a higher load cap, and check
that the recomputed rows are the same. If Spark gives the stage up, we submit its unfinished tasks again, or start the write over.

Files, in order: `TaskPlacement`, `Fetch`, `RetryPolicy`, `PlacedRdd`, `StageRunner`.

| in the way | mended |
| --- | --- |
| `StageRunner` connects the other four, and ARCHITECTURE.md did not name it. | The section starts there. |
| `TaskPlacement` did not mention a dead worker, although the reader was sent there for one. | Its class comment does. |
| ARCHITECTURE.md said that `Fetch` compares each block's checksum. It compares the totals of each side. | Corrected. |
| "Our write", "zombie", "monitored job" and "input with no copy in reach" had to be guessed. | Each is defined or replaced. |
| Comments began "Then the loads are not known" and "Half an hour's worth". | They name their subject first. |

### How would one add a right semi join?

Not as a new type: a type without pairs must take its rows from the left, so it is a semi join with the sides swapped. Any other type is a constant of
`JoinType`, a case in `EvenJoinNode.typeOf`, a constant of `JoinKind`, and a definition in the simulation.

Files, in order: `JoinType`, `EvenJoinNode`, `JoinKind`, and a search for the uses of `emitsPairs` and `JoinKind`.

| in the way | mended |
| --- | --- |
| `JoinType` ruled out a right semi join, without saying why or what to do instead. | It says both. |
| The three classes are in three modules, which were not given. `JoinKind` is in `storage`, though it belongs to the command line. | ARCHITECTURE.md lists the steps, with their modules. |
| Nothing said why both `JoinType` and `JoinKind` exist, or that the latter's names go to Spark and DuckDB as they are. | `JoinKind` says so. |
| `EvenJoinNode` looks like the logical node of every join, but only `ForcedJoin` makes one. | Its comment says so. |

## The random files and the README

Ten of the fifteen files needed a comment or a local name mended, besides `TileJoin` above. Two were misleading: `BucketTasks.LAST_OUTPUT_ROUND` was the first round
without a limit, and `MaxTree`'s diagram said "at least" where the code means "above". The README used "padding", "load" and "tree join"
without explaining them.

## What is still hard to read

Most of these need a rename across files, or would change what users see.

- **Words with two meanings.** A *tile* is a `TilePlan` of any kind, or a `result/Tile`. A *slice* is some frames of a `SpillableBuffer`, or part
  of a tile in the writer. *Shared* is a side that is in several tiles, or a row group that holds several; a *share* is neither.
- **Old words.** The resilience plugin says `holder` for the executor that has a block, and "grace period" for the delay before it excludes a suspect. The stage
  that estimates a result's size is called `weigh`. The harness says `rival`, `relay` and `night`.
- **Class names that occur twice.** No two top-level classes of the product share a name. Three nested types repeat a top-level name:
  `Leaders.Worker`, `PartitionBuffer.Output` and `PageReader.Page`. Two private ones did too, and were renamed. The harness repeats
  names of the product, such as `Store` and `Cluster`, and has two each of `Job`, `Shell` and `Store`.
- **Dense arithmetic.** The limits in `BucketTasks` and `TaskLimits` make sense only after [the load bound](load-bound.md).
