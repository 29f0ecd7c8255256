# R6: a calm join of 4,000 rows took 70 s

**How it showed.** On two idle workers, a join of one narrow and two wide files waited 30 s in each of two stages.

**Cause.** One worker was full in rows and the other in bytes, so both declined the last task. The rule for such a task, `LoadCap.admitsOnBalance`, applied only once the stage had stalled for half of
`placementWaitSeconds`, which the command line sets to 60.

**Fix.** It applies at once to a task for which no worker has room under the last cap. Loads only grow, so waiting would change nothing.

**Test.** `StagePlacementTest.aTaskForWhichNoWorkerHasRoomIsAdmittedAtOnce`.

**Cost.** None: the same rule places the task, only earlier.

**Found by** the review of 0.2.0.
