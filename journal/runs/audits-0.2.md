# The fault audits of 0.2: every run

This is the full record behind [the promises](../../docs/promises.md) for the code after 0.1. [The harness](../../harness/README.md)
explains the checks, and [the audits of 0.1](audits-0.1.md) have the earlier runs.

## The final audit

The code has changed since the runs below, and has not yet been audited again.

## Statements

`faults sql` executes one statement at a time, through `evenjoin sql` or in a stock Spark with the jar. Then a Spark without the jar executes
it under the same fault, as the *control*. An auditor who wrote none of the engine made it, after outside tests had broken 0.1 in ways
that [its audits](audits-0.1.md) never tried. [The journal](../statements-under-faults.md) has the design and each run's options.

| commit | seeds | statements with evenjoin (faulted) | violations |
| --- | --- | --- | --- |
| 0.1 | 1, 2090 | 8 (5) | a hang; two failures where the control finished; a mix of two inputs; partial reads of an overwrite |
| `0662e3a` | 102 | 10 (8) | none |
| `848c0e1` | 2090 (`.ci/faults`) | 6 (4) | none |
| `5c04528` | 103, 104, 105 | 27 (22) | `TAKEN_OVER` once: a report's join stayed Spark's, because of a sum of doubles that our own rewrite had added. Its answer was right. |

All had three workers, and shared a machine of 32 cores at a load average of 40 to 115. One more run, seed 101 at `0662e3a` with an earlier
schedule, found 0.1's mix of two inputs and its partial reads, whose fixes came later.

`faults run` with the seed of `.ci/faults` found a hang at `5c04528`. A late message from a driver that had been cut off made the master drop the
next application on that host and port, a Spark SQL program, which then waited for executors until it was killed.

Both have been mended since: `c2a9058` takes such a report's join, and `8b751fa` gives successive drivers different ports.

## Joins, with the plugin

[The plugin's author](../resilience-plugin.md#what-each-mechanism-is-worth) ran `faults run` with seeds 7 and 8 at `2602823`: 42 faulted jobs on five workers, and no violation.
