# H6: the event log seemed to show a load that the report hid

**Found by** a script from the review of 0.2.

**How it showed.** A filter kept one day of sixteen. The script's ratio from Spark's event log was 2.49, and the report's 1.08.

**Cause.** The script, and not the report, left rows out. It counted a task's scanned rows only if that task had shuffled over 100.
With every task of the scanning stage counted, the event log gave 1.48 and the report 1.50, on eight workers (one run). Their totals differed by 1.5%.

**Fix.** The report needed none. The harness had the same mistake, [and has lost it](bug-03-k94-weak-checks-of-the-harness.md).

**Tests.** `SharedClusterTest.everyRowThatAFilterSeesIsSomeWorkersLoadAndTheBoundHolds` and `EventLogTest`.

**What is left.** In compressed bytes, the event log's ratio of that run was 2.93. The report counts decoded bytes, and gave 1.50. We did not look into the difference.
