# A stage that was submitted again forgot that it had lost work

**How it showed.** `SharedClusterTest.theTaskOfALostExecutorIsSpreadOverTheOthers` failed once: the lost task had run again whole, on one core. The rows were exact. Its scene, repeated, did so in 3 runs of 16.

**Cause.** We knew of a loss only from the number of Spark's attempt at the stage. If the stage then stalled, we submitted it as a new job, in which that number is 0 again.

**Fix.** `StagePlacement` remembers lost work, and a new submission after it ends at once, so that the unfinished units are packed anew. The scene then held in 32 runs of 32.

**Test.** That one, which is unchanged, and fails only now and then without the fix; `StagePlacementTest.itRemembersLostWorkAfterTheTaskHasBeenLaunchedAgain`.

**Cost.** A stage that stalls after any failed task is packed anew, and its wait for busy workers begins again.

**Found by** a full run of the checks.
