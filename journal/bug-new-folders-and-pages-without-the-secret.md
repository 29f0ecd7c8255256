# A node ran in another user's folder, and three smaller ways around the secret

**How it showed.** These were suspected from reading, in the follow-up of S2 and S3, and we confirmed them with tests. `cluster up` and `node` took a `--dir` that belonged to another user, or that anyone could write to. That user could replace the daemons' settings and classes.
A copy of a cluster's folder by hard links passed for the running original. A driver's web page, once turned on, and the ports of `--master local-cluster[...]` asked for no secret.

**Cause.** Only the secret's owner was checked. The copy shared `node.pid`, and so its lock. Nothing set a filter for the page, and Spark makes up a secret only for `local[N]`.

**Fix.** Another user's folder is refused, and so is one with the sticky bit, such as `/tmp` itself. Others lose the right to write in the user's own. The folders above it are not checked. A node also locks a byte whose place is its folder's inode number.
A driver on our cluster has the daemons' filter. `local-cluster` gets a random secret; its pages are closed, unless `spark.ui.filters` is given.

**Test.** `BadOptionsTest.anotherUsersFolderIsRefused`, `NodeFolderTest`, `SecuredClusterIT` and `SparkSettingsTest`.

**Cost.** A node no longer starts in a folder that its user may write to but does not own, such as a container's volume. Name a new folder inside it.

**Found by** reading the code, in the follow-up of S2 and S3.
