# One hung disk stopped a join without end

**Found by** an independent test that aimed faults at each stage, with a preloaded library that blocks one worker's writes.

**How it showed.** `evenjoin join --how=full` on three machines said "pad table, no progress for 2 min 25 s", and gave no error. It committed once the disk answered.

**Cause.** A small table gives `pad table` one task. `collectEvenly` repeated no task, and both Spark's speculation and ours need a finished task to compare with. The same held for any stage of one task,
for a stage of claims in which no unit had finished, and for the stages that merge and regroup files. A stage of claims that is worth one task also started no second one for its other units.

**Fix.** [Any task that has run for `hangSeconds`](hung-tasks.md) is run on another machine too.

**Test.** `HungWorkersTest`, and `StageClaimsTest.aMinorityThatHangsAtAnyTimeCostsBoundedTime`. On real processes the command now ended after 34 s with the disk still hung, and was exact. It took 22 s without the fault, on a busy machine.

**Cost.** A task that rightly takes over 20 s, while most executors are idle, is now run on some of those too.
