# T3: a finished write to a Delta or Iceberg table did not survive a power cut

**How it showed.** On ext4, after a power cut that followed a finished `INSERT`, Delta's rows were gone and the Iceberg table could not be read.

**Cause.** We forced our data files, but neither format forces its metadata, and Linux writes it only after 30 s.

**Fix.** Before the statement returns, `UnforcedFiles` forces every file of a local table's log or metadata folder, and the folders that lead there.
It takes them all, since a commit builds on earlier ones that another writer may not have forced. Spark commits a staged Iceberg table after our write
has ended, so `StagedTableStrategy` wraps `CREATE` and `REPLACE TABLE AS`. Files that Delta's own writer makes within our command, as in the
compaction after a write, are forced before their commit. If forcing fails after the commit, the error is `COMMIT_UNKNOWN`.

On HDFS the metadata relies on its copies on other machines.

That left a gap. The format writes its metadata file and renames it into place in one call of its own, and a power cut just after that call left the
newest version empty, and an Iceberg table unreadable. The only place between the two steps is Hadoop's local file system. Both formats look it up for
each file, Delta in the session's configuration and Iceberg in its `FileIO`'s, or for the version hint in its catalog's. So while the format commits, `ForcedWrites` names `ForcingFileSystem`
there, which forces a file and its checksums when it is closed. That covers manifests, version hints and Delta's checkpoints too.

At first it took the place of Hadoop's own classes only, so under a site's own `fs.file.impl` the gap stayed. We knew that from reading, and the tests then showed it in both formats.
Now it wraps whichever file system was named, and needs no list of classes. It finds a file on the disk by its path, as our writer does.

**Test.** `DeltaPowerCutTest` and `IcebergPowerCutSuite` write to an ext4 image, and compare every file with a copy of the image, which has only what
reached the disk. They do so after each statement, and inside the format's commit, just after its rename, also under file systems of a site's own. They need root, and are skipped without it.

One run of the first reproduction, which shuts ext4 down and mounts it again, still failed after the fix: a metadata file existed and could not be
opened. That is what happens while another mount namespace holds the old mount, as a fault run beside it may have. We reproduced that effect
without evenjoin, and in a mount namespace of its own the reproduction passes.

**Cost.** One `fsync` for each file of the metadata folder, 64 at a time, for each write to a local table, and a few more in turn for each file that the commit writes.
Other threads that use the same session or catalog during a commit have their local files forced too, and each lookup of the file system then copies the configuration. A plan of `CREATE TABLE AS` in Iceberg has
one more node.

**Found by** the review of 0.2.0.
