# Breaking it on purpose

**The question.** The property tests passed on their first run, which shows either a correct engine or a blind test. And
the ledger stops a job whose counts do not add up, so a test might fail only thanks to it. So each fault below was put in
by hand and tried three times: in core's simulation (`ExactnessTest`) with the ledger's check on, then with it off, and
on Spark against DuckDB (`JoinPropertyTest`, 16 of its 48 cases) with it off.

| fault | where | ledger | simulation, no ledger | Spark, no ledger |
| --- | --- | --- | --- | --- |
| Drop a grid's third tile | `Tiler` | stops it | caught | 8 of 16 cases |
| Pad the rows without partners twice | `Round` | stops it | caught | 16 of 16 |
| Keep only the last tile's matches of a row | `PaddingPlan` | **blind** | caught | 3 of 16 |
| Join a heavy key in its bucket, and pass it on too | `TileJoin` | stops it | caught | 7 of 16 |
| Number rows in the order that blocks arrive | `Spool` | stops it | caught | **missed** |
| Take equal hashes for equal keys | `KeyGroups` | **blind** | caught | **missed** |
| Prune a parcel that only touches the band's edge | `BandTiler` | **blind** | caught | 2 of 16 |
| Leave NaN and -0.0 as they are | `OnClause` | not in core | not in core | 3 of 16 |
| Trust a rerun without its tally | `Spool` | not tried | **missed** | caught by the unrepeatable input |
| Lift the cap on stand-ins | `Placement` | | `LoadBoundTest`, all 4 conditions | |

**What it taught.**

- Every fault is caught, but neither suite catches all. Embedded Spark delivers blocks in order and random keys never
  collide in 64 bits; the simulation shuffles its blocks and constructs collisions. Its inputs always repeat, though.
- The ledger counts rows and cannot see a wrong *decision*: a row padded though it matched is still one row with one
  owner. It is a guard against lost and doubled work, and no substitute for a reference.

## What the tests found in the real engine

No wrong result, in 6,000 simulated jobs and 288 on Spark. But:

- **A load of 2.13 times the average**, on 100 workers with one fast one, under a filter that few pairs pass (seed 230 of
  `LoadBoundTest`). Stand-ins were capped by rows plus pairs. The pairs never came, so a worker that happened to take
  row-heavy tasks ended over the cap. Rows are now capped by themselves too; the worst of 3,000 such jobs is then 1.83.
- **Every join failed under `spark.serializer=KryoSerializer`**, which many sites set: Kryo cannot serialise a Java
  record. Partitions and task results now cross as bytes (`Frozen`), and the SQL tests run under Kryo.

## Wrong guesses

- Four cases differed from DuckDB in the sign of a zero inside an array or struct key. It was the reference: on an inner
  join DuckDB shows one side's key for both. It now turns values to text before it joins.
- The first load test showed ratios up to 12.9. It had shrunk the tables to a dozen rows a task and kept the sampler's
  stride of 16, so no task could sample a key twice. At the promise's floor a task has thousands of rows, and the stride
  now shrinks with the tables. What remains true is that the bound leans on the profile: a key that it misses has
  already been sent to one bucket when it is found out.
