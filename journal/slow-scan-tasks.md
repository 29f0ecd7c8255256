# Scan tasks that take long

**Problem.** A scan task cannot give up its core or hand on its rows, and a side had two for each core. Under a filter with `md5`, each took 6.7 s, once in `profile` and again in `route 1`.
They all began and ended together, so a small query in another fair pool waited up to 5.8 s, and 1.8 s beside Spark's join. An executor at a tenth of its speed took 65 s for one, in both stages.

| option | |
| --- | --- |
| Cutting the splits by the profile's measured times | Not built. The profile's own tasks would stay long, and a resumed run needs the same splits as the first. |
| Keeping one core free for other jobs | Not built. It idles a core for jobs that may never come. |
| More tasks for every side | Not built. Plain rows would pay in shuffle blocks and files, and have a limit of 16 million a task already. |
| **Up to eight tasks a core for a side that computes text** | Chosen, for clusters of up to 64 cores, while a task keeps 100,000 rows. It depends on the plan alone. A streamed join of such a side writes up to four times the files. |
| **One claiming task in 3 s may yield before its turn is over** | Chosen. The tasks of a write also begin together, and those of 3 s each ended before any had to yield. It costs at most one small file in 3 s. |
| **Asking Spark for a speculative attempt** (`OverdueTasks`) | Chosen, under `spark.evenjoin.speculation`. The command line has always had such attempts. It leaves out joins with a computed side, remote shuffles, and applications that set `spark.speculation` either way. |
| Mappers that claim their splits | Not built. A rerun must find its split by its number. |

## Measured

Six executors of one core, with work that is paced by sleeping, from SQL. Each figure is one run, on a machine with up to two runnable threads for each core. All results were exact.

| beside the large join, three other writes and a small query every 3 s | before | shorter tasks, and the early yield | Spark's join, in those two runs |
| --- | --- | --- | --- |
| the slowest small query | 5.8 s | 1.6 s | 1.8 s, 1.2 s |
| the median | 1.6 s | 0.6 s | 0.3 s, 0.3 s |
| the slowest other write | 30 s | 19 s | 71 s, 64 s |
| the large join | 84 s | 78 s | 122 s, 126 s |

The two changes act in different stages. In `route 1` the longest wait had been 5.8 s, and in `join 1` 1.7 s. In neither did Spark's event log show one of 1.5 s afterwards.

With one executor at a tenth of its speed from the profile on, the job took 198 s before. With the shorter tasks alone it took 108 s, and with speculation too 96 and 86 s. Without faults it took 69 to 87 s, as the machine's load varied.
Speculation cut the idle time of `profile` from 34% to 6%, and that of `route 1` from 13% to 7%.
**A wrong conclusion** was that it gained nothing, since a first run without it took 75 s. In that run the slow executor was lost at once, for a reason that was not found, and its replacement ran at full speed.

## Join tasks with fixed lists

At first these got speculative attempts too, and each joined its task's finished units again. In `SharedClusterTest`, a join of 4,000 pairs must join fewer than 4,500 when an executor dies.
With a second executor at a fifth of its speed, it joined 4,244 to 4,623, and failed in three runs of five. Without those attempts it joined 4,249 to 4,263 in four runs.
The gain above came from the scan stages, so these tasks now get none. A slow executor holds them up unless `spark.speculation` is on.

**A wrong guess** was that they had failed that test in CI, with 5,130 pairs. There all processes had stood still for 57 s, and Spark's master then dropped all four workers. Such a pause fails the test without speculation too.

## What is left

- Sides of plain rows, those of a local master, and those on over 64 cores keep their long tasks. So does a side whose slow expression is in the join's key.
- Speculation does not cover mappers that run again after a loss.
