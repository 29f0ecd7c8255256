# W8: two overwrites on an object store left the rows of both

**How it showed.** Two overwrites were held after they had listed the old files. Both succeeded, and both results stayed. In a fault run, one that
ended with `COMMIT_UNKNOWN` left its files beside a later winner's.

**Cause.** Each deleted only what it had listed at first, and knew nothing of the other.

**Fix.** An overwrite writes a record, fences every commit whose record overlaps its own, and only then lists the old files (`CommitterOverwrite`).
Fencing deletes the other's work folder. A record stays for as long as its folders may hold a mix. When the new files have arrived it lists again. It deletes what fenced
jobs have added. If it is fenced itself, or finds files of an unknown writer, it deletes its own and fails. The same keeps an overwrite from tearing
an append.

A lock by a conditional write was considered and not built. Without leases the lock of a dead job can only be broken by force, which is this fence
again, and S3Proxy, like other stores, ignores `If-None-Match`. What no client can prevent is a request that the store has accepted and carries out
late. The fenced job then deletes that file, if it lives.

**The files with fixed names.** During the first fix we found, by reading, that a job which is paused in the very request that changes `_SUCCESS` or
`_manifest.json` could still mark a mix, replace the winner's manifest, or unmark the winner.

- Both files are now staged in the job's work folder and renamed into place. A store copies from the source, so a late request fails once the job is fenced.
- No job sets `_SUCCESS` while another overwrite of the whole folder has a record.
- A job that has deleted `_SUCCESS` and then withdraws waits for the other overwrites, and sets it again if the folder is whole.
- On the command line, a winner that has found another job's `_pending-` marker keeps its own. That stands in for a lost `_manifest.json`, and lets the same
  command restore a lost `_SUCCESS`.

**Still open.** A late *deletion* of either name cannot be fenced: Hadoop's clients have no conditional delete, and the request may be the last that any job sends.
So `_SUCCESS` stays away from a whole result if the late job then dies, and `_manifest.json` does in any case. The rows are the winner's, and no mix is marked.

**Why no fix exists** on a store without a conditional delete:

1. An overwrite must send that deletion, at least for `_SUCCESS`. `_SUCCESS` must go before the first new file comes, or it would mark a mix. `_manifest.json` must go because a store's rename replaces nothing, and a plain write that came late would leave a false manifest, which is worse.
   Moving either file away is a copy and the same deletion.
2. The request names only the file, so it deletes whatever has that name when it arrives. Readers know both files by their names, so the winner cannot use others.
3. A job that died just before the request, and one that is paused in it, leave the same files. So a later job must treat them alike. If it waits or refuses, one crash blocks the folder for good.
   If it commits, the request may arrive after it has ended, and its sender may then die. No process is left that could put the file back.

**What was tried.** Amazon's SDK can send a deletion with `If-Match`, though Hadoop's `FileSystem` cannot, and its S3 connector, up to 3.5.0, sets no such header. We sent such requests to S3Proxy 2.6.0, the only store that we can run:

| the late request | the answer |
| --- | --- |
| `DELETE _manifest.json` with `If-Match` of the older manifest's tag | 204, and the winner's manifest was gone |
| `DELETE _SUCCESS?versionId=` with another version | 204, and the file was gone; versioning itself is refused with 501 |

Nor does the tag tell two jobs' `_SUCCESS` apart, since both are empty. So a fix can exist for a store that honours the header: it would call that store's own SDK, and put the job's id into `_SUCCESS`.
On S3, the manifest could also be replaced by a multipart upload, which a later job can abort. Neither was built. We could not test the first at all, each covers one kind of store, and no row is at stake.

Only a sender that lives could put the manifest back, as it does `_SUCCESS`. That was not built, since our commands read the winner's `_pending-` copy in its place.

**Test.** `ObjectStoreRaceTest`: `twoOverwritesNeverLeaveTheRowsOfBoth`, `anOverwriteThatDiesLeavesNoFileBesideTheWinners`,
`anOverwriteDoesNotTearAnAppend` and `anOverwriteDoesNotSucceedBesideTheFilesOfAnUnknownWriter`.
For the fixed names: `aLateRequestLeavesTheWinnersMarker`, `aLateRequestMarksNoMix`, `anAppendMarksNoMix`, `aLateManifestDoesNotReplaceTheWinners`,
`aLateDeletionIsTakenBackOnceTheWinnerHasEnded`, `aJobThatFailsDoesNotMarkAFolderThatSparksOverwriteHasEmptied` and
`theWinnersCommandWorksAfterALateDeletionByAJobThatDies`. `aLateDeletionByAJobThatDiesLeavesTheWinnersFile` is an expected failure.

**Cost.** A second listing of the replaced folders, and about twenty more requests. A job that was overtaken may wait a minute before it fails. A folder in which a
command was once interrupted keeps one `_pending-JOB` file. An overwrite's record also names its new files. Two overwrites that begin to commit at the same moment may both
fail.

**Found by** the review of 0.2.0.
