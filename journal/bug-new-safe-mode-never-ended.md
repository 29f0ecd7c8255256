# Three coordinators that crashed just after a write never left safe mode

**How it showed.** An independent test of cluster operations killed all three just after a `put`, and started them again. No data was lost, but HDFS took no write, and `cluster up` did not return. The newest blocks were never counted as reported.

**Cause.** A write needs two copies, and safe mode only one, so that it ends although workers are lost. HDFS counts a block as safe when its number of copies *equals* the second number, and for a block whose copies were reported before it read the block from the journal, it passes the first.
A name node reads the journal's open segment only when it becomes active. In a small cluster, that may hold over a fifth of all blocks.

**Fix.** `StandbyNameNode` makes the two numbers equal for as long as it is a standby, and until it has read the journal. It takes no writes meanwhile.

To raise safe mode's number instead would keep it from ending after a minority of the workers is lost. Without a threshold it could end before any block is reported, and readers would fail.

**Test.** `NameNodeCrashTest.blocksThatAreReportedBeforeTheJournalIsReadEndSafeMode`.

**Cost.** It sets a field of HDFS's by reflection, in the version that the cluster brings.
