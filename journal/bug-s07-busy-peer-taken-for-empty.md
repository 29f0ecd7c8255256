# S7: coordinators lost a confirmed file while one of them caught up

**How it showed.** A file was on coordinators A and B. A returned with an old disk just while B swapped in its own caught-up journal. A and C went on without the file.
By reading, a forgotten `--lost HOST` did the same, since that peer was never asked.

**Cause.** Between the swap's two renames B had no journal folder, and described itself as empty. The gap was long, because it included forcing the new folder to disk.
A download that was under way also took the sealed files that had moved aside for purged ones.

**Fix.** While a replica is set aside, also after a crash in the gap, its coordinator answers with an error, and the asker waits. A download fails in that case. The new folder
is forced before the first rename. A peer that was declared lost is asked like any other, and skipped only if it does not answer.

**Test.** `CatchUpTest`: `aPeerThatIsReplacingItsJournalIsNotTakenForEmpty`, `aSnapshotFailsIfItsJournalIsReplacedMeanwhile` and `aPeerThatWasDeclaredLostCountsWhenItAnswers`.

**Cost.** With `--lost`, a start waits up to 3 s for the lost peer.

**Found by** the review of 0.2.0.
