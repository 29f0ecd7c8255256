# A replaced coordinator locked running programs out of HDFS

**Found by** the recorded check of the promises, with three coordinators.

**How it showed.** One coordinator came back with an empty disk. When it later became active, 39 requests of three Spark applications failed with `InvalidToken`, until the next failover.

**Cause.** [Each name node notes since when it has had the secret](bug-new-token-outlives-its-secret.md), and refuses older tokens. Catching up did not copy that note, so the secret looked new.

**Fix.** A coordinator that lacks a note of the present secret takes a peer's.

The first fix took any note, and only if the disk had none. An independent test of it found two gaps. A backup from before a change of the secret kept its old note, and so refused the tokens as before.
And an empty coordinator beside two of 0.3, which send no note, ended instead of catching up. Both of its scripts pass now.

**Tests.** `CatchUpTest.anEmptyDiskLearnsSinceWhenTokensCount` and `soDoesADiskFromBeforeTheSecretChanged`.
