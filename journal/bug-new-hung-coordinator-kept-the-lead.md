# A coordinator whose disk hung kept the lead

**How it showed.** Of three coordinators, the one with the active name node had its disk frozen. No other took over, and a `join` had neither begun nor failed after 300 s.

**Cause.** The failover controller's health check blocks on that disk, but its heartbeats to ZooKeeper need none. Only workers had a `HungDiskMonitor`.

**Fix.** A coordinator with standbys has it too. It ends the node's daemons, and they start again when the disk answers.

**Test.** `HungCoordinatorIT`, in which a named pipe makes the probe hang. With a disk that was really frozen, another name node was active after 32 s, and the `join` committed.

**Cost.** An idle coordinator forces two bytes to its disk every few seconds. One whose disk takes over 20 s for that is restarted.

**Found by** the check of the promises.
