# Two overwrites on an object store fenced each other

**Found by** a review of the known issues.

**How it showed.** Both ended with `COMMIT_UNKNOWN`.

**Cause.** Each fenced whatever record it saw.

**Fix.** A record has a rank above those that its job has seen, as in Lamport's bakery. Only the higher job fences, and the lower one stops. A late copy remains, and no writer can prevent it: once a store has read the source of a copy, deleting that source does not stop it, and no request lists or aborts it. The magic committer has uploads instead, which the winner aborts.

**Test.** `ObjectStoreRaceTest.ofTwoOverwritesAtOnceOneSucceeds`.

**Cost.** One more listing for each overwrite.
