# Upgrading to another version

**Decision.** A build deletes the jars of other versions, and a driver refuses workers of another version.

The number had not changed for a long time, and two things relied on that.

**Old jars in `target`.** The launcher puts every jar of its folder on the class path, in the order of the names. After a change of the number, a clone would have gone on running the 0.2.0 jars, and the scripts' globs would have found two.
Having each reader pick the newest would have put that logic in seven places. One execution of Maven's `clean` before packaging covers them all. It leaves other libraries alone, so a new version of Spark still needs `mvn clean`.

**Old nodes that still run.** The workers of evenjoin's own cluster run tasks with their own jars. A driver of another version failed with `InvalidObjectException`, and nothing made sure that it would always fail.

| option | why not |
| --- | --- |
| A check in the executor | An old executor does not have it. |
| A file in the node's folder | The driver sees only the folders of its own machine. |
| A resource of Spark's with the version as its address | It needs one more file, and touches scheduling. |
| The version in the worker's id | Chosen. The driver reads the master's list of workers anyway, before it starts Spark. |

A worker that registers during a job is not checked, and two builds with one number count as the same.
