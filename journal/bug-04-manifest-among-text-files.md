# A crash left the manifest among files of JSON or CSV

**Found by** a test that kills the driver just after the commit.

**How it showed.** Another program read `_manifest.json` as rows.

**Cause.** The commit published the manifest, and the statement deleted it afterwards. A batch's statement never did.

**Fix.** A result of Spark's writer, other than a batch's Parquet, has it as `.evenjoin-manifest` from the start, and keeps it. It cannot be left out, since recovery knows a committed folder by it, and reads its partitions there.

**Test.** `OpenWriteBugsTest.aCrashJustAfterTheCommitLeavesNoManifestAmongFilesOfJson`.

**Cost.** One hidden file in such a folder.
