# Q21: a V2 scan was built before its filters were pushed down

**How it showed.** A source that requires a filter failed in any inner join once the jar was on, under `mode=never` too.

**Cause.** Our optimizer rules run just before Spark pushes filters into V2 sources, and asking such a table for its size builds a scan.
`TagReusedPartitioning` did so. So did the rules that pin a write's inputs, through `WrittenJoin`, and eager aggregation.

**Fix.** Those rules ask for statistics only of a plan from `UnbuiltScans.hiddenIn`, in which such a table counts as huge. The planner, which decides,
sees the real scans. `KeepRerunOurs` cannot know yet whether such a write will be ours, so it always gives the hint to the rerun of an interrupted
one.

**Test.** `OptimizerRulesTest.noScanIsBuiltBeforeItsFiltersArePushedDown`, for a write and an aggregate in all three modes.

**Cost.** A write that joins a small V2 table has the versions of its other inputs pinned although it stays Spark's. A join under a join with a small
V2 table counts as having its partitioning reused, so an even product in it stays Spark's.

**Found by** the review of 0.2.0.
