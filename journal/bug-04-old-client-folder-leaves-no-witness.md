# Commits through a client's folder of 0.3 could be undone unnoticed

**Found by** an independent test of the upgrade.

**How it showed.** After the upgrade, a Spark with the new jar committed through the `access` folder that 0.3's `node client` had made. The only coordinator returned with a backup from just before the rename. `cluster up` succeeded, and the result was gone.

**Cause.** [The block that witnesses a commit](bug-03-o02-old-disk-lacks-a-rename.md) was written only under a new Hadoop setting. A node rewrites its settings at each start, but a client's folder keeps those that it has.

**Fix.** The setting is deleted. A commit knows our own cluster by its Kerberos realm, which 0.2 and 0.3 wrote too, and a sole name node by the port in its address. We did not choose an upgrade step, since forgetting it would show nothing.

**Test.** `CommitWitnessTest`. The script that showed the bug now sees `cluster up` refuse the old disk.
