# A run id names one write to one target

**The problem.** Version 0.4 tried to make a whole retried program take effect once. It compared each statement's plan with all that its run had recorded, compared the rows of two appends, and noted every `TRUNCATE`, `DROP` and write of a table format.
Twenty-seven of its 138 known issues came from that guessing, and fourteen of those could lose or double rows. [The earlier entry](run-decision.md#what-no-decision-can-see) already had the reason: a loop's next step and a retry make the same calls. No further fix could end the list.

## Options

| option | for | against |
| --- | --- | --- |
| Go on comparing plans | It keeps every program of 0.4 running. | Each round of fixes found more cases than it closed. |
| Let the caller name one commit, as Delta's `txnAppId` and StarRocks' labels do | The argument fits in two lines: only the target's only entry is published, and an entry goes only if its job has published nothing. | Programs with several writes to one target, or with a `TRUNCATE`, must change. An id that is used for two loads of the same tables skips the second. |

We chose the second. The mode and the names of the input tables are still compared, but only to turn a likely mistake into an error.

## The proof that nothing was published

A retry that finds an open entry and none of its files cannot tell a job that never committed from one whose files were compacted. Only the job's staging folder shows that, and any job in the same parent may clean it up.

| option | why not |
| --- | --- |
| A witness, as in 0.4: one old file that a commit would have removed | A folder's first write has none, so its retry asked after any other load. |
| Cleaners leave the staging folder alone | A run that is never retried keeps its whole result on disk for good. |
| Cleaners delete the entry | They are rooted in one folder, and the record lies above it. They may also lack the right. |
| **Cleaners leave an empty folder with the job's id** (`VoidJob`) | Chosen. It is lost if another write replaces the whole folder of an append, and the retry then asks. |

## Without an id

The first plan was that an append always asks after an interrupted commit, and that an overwrite which does not read its folder always runs again. The second half leaves a known issue open: a program can take a constant from the half-replaced folder through another reader, and its rerun then applies its change twice.
Asking always would mend that, but would make every plain rerun need a person. So one comparison stays, with the digest that resuming needs anyway: equal digests prove a rerun, and anything else asks. A miss costs a question and never a row.
Version 0.4 asked only if the two plans had the same operators, which was the hole.

## Streams

Refusing a stream's second micro-batch looked enough, but is not. After the refusal a scheduler restarts the stream, the refused batch is the first write of the new session, and it is skipped as a retry. So the ids of the stream and the batch are part of the name.

## The check

`KilledRuns` kills six kinds of write at each call to the folder and to the record. It then kills a cleaner and the first retry, lets the driver wake, loads or compacts, and retries with other rows. The folder must hold exactly one try's rows.

With a kill at every call, all 48 combinations passed on a local disk. The test fails if cleaners leave no proof, or if a retry writes over a finished entry. Real drivers that were killed after their first rename were completed by a rerun in a new process: an append, a dynamic overwrite and an update without an id, and an append with the time in it under an id.

## What it changed

The commit that made the change deleted 4,704 lines of main code and added 1,252, counting rewritten files in both, and deleted 2,389 lines of tests for 598. Seventeen known issues went, and one stands for the price: a used id skips another load of the same tables.

`storage/commit` is still one package. Its jobs refer to each other in cycles (`Output` and `Manifest` to `ObjectStoreOutput`, `FoldersAbove` to `MissingFiles`, `ExistingOutput` to the names of run records), so dividing it takes new interfaces and makes `JobFolder` public.
