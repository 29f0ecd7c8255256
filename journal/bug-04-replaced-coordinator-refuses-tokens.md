# A replaced coordinator locked running programs out of HDFS

**Found by** the recorded check of the promises, with three coordinators.

**How it showed.** One coordinator came back with an empty disk. When it later became active, 39 requests of three Spark applications failed with `InvalidToken`, until the next failover.

**Cause.** [Each name node notes since when it has had the secret](bug-new-token-outlives-its-secret.md), and refuses older tokens. Catching up did not copy that note, so the secret looked new.

**Fix.** A coordinator that lacks the note takes a peer's. If that is of another secret, the name node replaces it as it would its own.

**Test.** `CatchUpTest.anEmptyDiskLearnsSinceWhenTokensCount`.
