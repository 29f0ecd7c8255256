# `cluster up` did not start a node that it had just stopped

**How it showed.** All five tests of `RejoinIT` failed in one CI run, and had passed in the run before. The end of the log showed only the last four: the cluster had no name node, and the worker no Spark daemon.
A worker starts that daemon only once there is a master, so one missing coordinator explained all four. The first test is the one in which `cluster up` stops every node and starts it again.

**Cause.** `LocalNodes.stop` took a process for ended as soon as it had no command. Linux drops that with the process's memory, and closes its files only afterwards.
In between, the node still held the lock on `node.pid`, so `up` took it for running, started nothing, and waited five minutes. Six loops of `stop` on one core found the lock still held after 52 of 120 calls.
An operator meets this when `up` adds a secret, raises the copies or replaces an earlier version, and with `kill -9` followed at once by `up`.

The CI run's own logs were gone, so that this was its cause is an inference. It may also be the cause of [the unnamed failure](unsteady-tests.md) of the same suite under 0.3.

**Fix.** `stop` waits until a process is gone, or is a zombie with no other thread, which has closed its locks and ports. `up` starts a node whenever it finds it down while it waits, and not only at its first look.
CI now ends its output with the first failure of a suite, in the order of time.

**Tests.** `NodeFolderTest.downReturnsOnlyWhenTheFolderIsFree` failed 6 of 10 times on one core without the fix. `RejoinIT.aNodeThatEndsWhileUpWaitsIsStartedToo` has the second half.

**Found by** CI.
