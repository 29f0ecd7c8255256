# TPC-H and TPC-DS with the jar, after the rules for two uses

Scale 1, from `tpcgen-cli`, under `local[4]` with Spark 4.3 on a very busy machine. A session with the extension and one without shared a JVM, and took turns to go first.
Every query returned the same rows in both. The initial plans of 124 of the 125 queries were the same text. The other is TPC-DS's q72, which uses evenjoin, and whose tasks took 13.7 s of CPU against 32.1.
While they ran, q14a, q14b and q44 also got checksums on a shared shuffle.

| seconds, without and with the jar | wall | CPU of the process | CPU of the query's thread |
| --- | --- | --- | --- |
| TPC-H, the cold round | 64.3, 69.0 (1.07) | 205.3, 214.8 (1.05) | 4.5, 6.9 |
| TPC-H, one warm round | 59.0, 58.5 (0.99) | 162.8, 166.9 (1.03) | 2.6, 3.1 |
| TPC-DS, one cold round in two JVMs | 353.4, 374.0 (1.06) | 968.1, 981.3 (1.01) | 25.4, 37.0 |
| the same without each JVM's first query, in which the jar went first | 346.6, 355.1 (1.02) | 939.8, 915.1 (0.97) | 24.4, 31.2 |
| 11 queries of TPC-DS with equal initial plans, among them those three, two warm rounds | 111.2, 127.8 (1.15) | 213.5, 236.0 (1.11) | 7.0, 10.8 |

The planner's rules cost about 25 ms for a warm query of TPC-H, and 70 ms for a cold one of TPC-DS. One round on such a machine cannot resolve 3%, so the equal plans are the better evidence.
Larger scales, where fewer joins are broadcast, were not run.

**The last row misses the goal of 3%.** The load average reached 160 on 32 cores while it ran, and the tasks of one plan varied threefold in CPU, so it may be noise. It has not been repeated on an idle machine.
One cost in it is steady: the thread of q14a needs 0.6 to 1.1 s more with the jar, and that of q14b about 0.5 s. Which rule takes that time was not profiled.
