# Mutation testing: do the tests catch bugs that are put in on purpose?

**Decision.** We keep three checks of exactness, because each missed a planted bug that another caught: the row accounting in
every job, a simulation of the engine without Spark, and random joins on Spark compared with DuckDB.

**Since 0.1.** Each task also [accounts for its pairs](task-guarantees.md). A bucket that proves too heavy is [hashed
again](load-bound.md#heavy-buckets).

## The question

The property tests passed on their first run, which shows either a correct engine or a blind test. Also, the engine's own row
accounting stops a job whose counts do not add up, so a test might fail only thanks to that. So we put each bug below into the
code by hand, and tried it three times: in the simulation with the row accounting on, in the simulation with it off, and on Spark
against DuckDB with it off (16 of that test's 48 cases).

| planted bug | row accounting | simulation, without accounting | Spark, without accounting |
| --- | --- | --- | --- |
| The planner drops a grid's third tile | stops the job | caught | 8 of 16 cases |
| Rows without partners are padded twice | stops the job | caught | 16 of 16 |
| The padding keeps only the last tile's matches of a row | **blind** | caught | 3 of 16 |
| A heavy key is joined in its bucket, and also deferred to the next round | stops the job | caught | 7 of 16 |
| Rows are numbered in the order in which their frames arrive | stops the job | caught | **missed** |
| The hash table takes equal hashes for equal keys | **blind** | caught | **missed** |
| A band join prunes a shuffle block that only touches the band's edge | **blind** | caught | 2 of 16 |
| NaN and -0.0 in keys are not normalised | not in the simulation | not in the simulation | 3 of 16 |
| A rerun of a map task is trusted without comparing its row count and checksum | not tried | **missed** | caught by the case with an unrepeatable input |
| The placement has no cap on a worker's load | | caught by the test of the load bound, under all 4 conditions | |

## What we learnt

- Every bug is caught, but neither suite catches all. Embedded Spark delivers shuffle blocks in order, and random keys never
  collide in 64 bits. The simulation reorders its blocks and constructs collisions, but its inputs are always the same on a rerun.
- Row accounting cannot see a wrong *decision*. A row that is padded although it matched is still one row with one owner. So it
  guards against lost and doubled work, and is no substitute for a reference join.

## What the tests found in the real engine

They found no wrong result, in 6,000 simulated jobs and 288 on Spark. They did find two other bugs.

- **A load of 2.13 times the average,** on 100 simulated workers with one fast one, under a condition that few pairs pass. What a
  worker might [take over from others](placement.md) was capped by rows plus pairs. The expected pairs never came, so a worker
  that happened to take tasks with many rows ended over the cap. We capped the rows by themselves too, and the worst of 3,000 such
  jobs was then 1.83.
- **Every join failed under `spark.serializer=KryoSerializer`,** which many sites set, because Kryo cannot serialise a Java
  record. Partitions and task results now travel as bytes that we serialise ourselves, and the SQL tests run under Kryo.

## Wrong guesses

- Four cases differed from DuckDB in the sign of a zero inside an array or struct key. The fault was in the reference: on an inner
  join, DuckDB shows one side's key for both. The reference now turns values into text before it joins.
- The first test of the load showed up to 12.9 times the average. It had shrunk the tables to a dozen rows a task, but still
  sampled one row in 16, so no task could sample a key twice. In the smallest job that the load promise covers, a task has
  thousands of rows. So the test's stride now shrinks with its tables. It remains true that the bound depends on the sample: a key
  that the sample misses has already been sent to one bucket when it is discovered.
