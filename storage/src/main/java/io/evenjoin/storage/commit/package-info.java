/**
 * Commits a job's files to an output, atomically and durably. Start at {@link io.evenjoin.storage.commit.FolderCommit},
 * which states the whole protocol and its three outcomes: committed, not committed and unknown.
 *
 * <pre>
 *   Output              PendingCommit     commits by
 *   FolderOutput        FolderCommit      one rename of a folder
 *   InPlaceOutput       InPlaceCommit     moving files or partitions into a folder that stays
 *   CommitterOutput     CommitterCommit   Hadoop's committer, on an object store
 *   ObjectStoreOutput   its own           the same, with a manifest, for the command line
 *   NewDataFiles        its own           leaving the files to a table format's library (package tableformat)
 *   TableOutput         TableCommit       a swap in an Iceberg catalog (module iceberg)
 * </pre>
 *
 * <p>The {@link io.evenjoin.storage.commit.Manifest} is committed with the files, and lets a repeated job recognise its
 * own result. {@link io.evenjoin.storage.commit.RunWrite} makes a write take effect once for a run id, and
 * {@link io.evenjoin.storage.commit.WholeListing} keeps readers from seeing a part of a commit.
 */
package io.evenjoin.storage.commit;
