# A coordinator that was paused for long did not get its name node back

**How it showed.** One of three coordinators was paused for half an hour. Afterwards its name node did not come back until its node was restarted.

**Cause.** The journal keeps about 20 minutes of segments before the oldest checkpoint. A coordinator fetched a newer checkpoint only when its whole node started.

**Fix.** Whenever a name node has ended, its node takes the newest checkpoint of the peers that answer. The journal and ZooKeeper's data, which carry votes, are left alone.

**Cost.** A name node restarts some seconds later if a peer is frozen.

**Test.** `CatchUpTest.aNameNodeThatHasEndedGetsTheCheckpointOfOnePeerAndTheRunningJournalIsLeftAlone`. On a real cluster, a coordinator was paused for 42 minutes, until the journal had a gap. Its name node ended once, got a checkpoint, and followed the journal again.

**Found by** an independent test of the operator's tools.
