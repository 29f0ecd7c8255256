# Journal

Each entry records one design decision. It opens with the decision, and goes on to the problem, the options with their
measurements, and our wrong guesses. The entries are history: [the docs](../docs) say what is true now, and an entry that has been
overtaken says so at its top. They use the words of [ARCHITECTURE.md](../ARCHITECTURE.md), and names such as `nightly` are
[workloads](../workloads/README.md). A commit hash names the build that was measured, or code that is kept only in history.

## The join

- [Why Spark](why-spark.md): the join is one columnar operator inside Spark, written in Java.
- [The column batch format](batch-format.md): two column types, a shuffle without a compressor, and joins of cache size.
- [Hashing keys](hashing.md): a seeded polynomial hash, so that chosen keys cannot make the join hang or skew.
- [Finding hot keys](hot-key-detection.md): a stratified sample, not a sketch; a missed key costs one more round.
- [Tiles from exact counts](tiles-from-exact-counts.md): a hot key's grid is planned after the map stage, not from estimates.
- [How many chunks](chunk-rule.md): a hot key is cut by load, not by the cube root of its rows.
- [A small side](broadcast-join.md): it is broadcast, and the large one never shuffled, where exact counts show that the load stays even.
- [Running once](running-once.md): a copy of each side that Spark computes, and a profile good enough that a lazy join needs no dry run.
- [Outer joins](outer-padding.md): bitmaps decide which one task pads an unmatched row of a split key.
- [What every task guarantees](task-guarantees.md): counted pairs, a quick stop, encrypted spills and charged memory.

## An even load

- [Workers are places](workers-are-places.md): a join does not wait for absent workers, and a replacement inherits a place.
- [Each executor counts its own load](counted-load.md): a rule of placement that waits for no listener.
- [A load cap that rises with the idle cores](rising-cap.md): the present rule, and why fast machines took 1.65 times the average.
- [Two tasks a core](packed-tasks.md): where a cluster's time goes, few files, and tasks that keep their finished units.
- [What a lost machine costs](lost-machine.md): noticing it cost far more than running its mappers again.
- [Routing in two passes](two-pass-routing.md): on thousands of cores, a bucket gets one block from each machine.
- [The load cap](load-cap.md): Spark schedules as usual, and a task declines to run on an executor that it would overload.
- [The load bound for any input](load-bound.md): a task hands back what is over its budget, and every size is in bytes too.
- [Task placement in 0.1](placement.md): tasks were pinned to workers. The load cap has replaced most of this.
- [From 16 workers to 400](scale.md): each shuffle block has a fixed cost, and some machine is always failing.
- [The full-size job, on 250 machines](full-size.md): the run at five eighths of the size, calm and under faults; its rehearsal, and what would have broken.
- [Many hot keys on many workers](many-hot-keys.md): how shuffle bytes and shuffle blocks are bounded, and where they cannot be.
- [Workers claim units](workers-claim-units.md): tasks ask the driver for each unit, which helps beside a slow executor and not under churn.
- [Scan tasks that take long](slow-scan-tasks.md): a side that computes text gets shorter tasks, for the sake of other jobs and slow workers.
- [Four cases of uneven load from 0.2](old-load-cases.md): why they count otherwise than the present rule, and the tests that take their place.

## Giant keys

- [Band joins](band-join.md): under a time window, a hot key is sorted and partitioned by range.
- [As-of joins](as-of-join.md): each left row is in one tile, and `row_number() = 1` is rewritten only where the data allows.
- [Windows in any spelling](window-spellings.md): the band need only be implied by the condition, which still decides.
- [Bands on types that do not fit a long](ranks.md): ranks between sampled splitters, whose ties the conjunct settles.
- [Conditions on hot keys](conditions-on-hot-keys.md): rectangles as tiles, the nearest blocks first, and a pass for each further window.
- [Refusing a result that is too large](refusal.md): only on exact counts or a lower bound, never on an estimate.
- [Predicting a result's size](prediction.md): samples of the real rows go through the real join and writer.
- [Packed results](packed.md): a product is stored as its two sides, with each row once.
- [Aggregates over a join](reports.md): counts and sums are computed without making the pairs.

## Speed

- [Fetching buckets early](early-fetching.md): 7% on 128 workers and nothing on 16, so it is off; where the time goes on 128, beside the limit.
- [Where the time goes in 0.4](where-the-time-goes-0.4.md): the full-size job took 437 s, or 6.5 times the hardware's limit; each phase's shares and tail.
- [The product measures its phases](phases.md): exact clocks, and samples of only the tasks that sleep.
- [Less work for each machine](less-work-for-each-machine.md): local blocks are read from their files; ciphers, checksums, the page cache and the compiler's options did not pay.
- [Workloads shaped like ad logs](log-workloads.md): how they were written, and the first times on them.
- [Where the time goes on wide logs](profiles-of-logs.md): profiles of nine workloads, and the order of the work.
- [A log that defeats the shortcuts for logs](decoy-workload.md): each trap of the workload `decoy`, with its figures.
- [One data path](data-path.md): the interfaces between the scan, the shuffle, the projection, the writer and the commit.
- [Rows in the shuffle](row-format.md): bit-packed records, partitioned as they are packed, and parts that stay in the cache.
- [The cost of a row](row-cost.md): a second pass over routing and joining, doubles as digits, and why widths are still not frozen.
- [One dictionary for a column](dictionaries.md): frequent text is an id from the input's pages to the result's.
- [Where the cores were idle](idle-cores.md): not the disk, but the start and one task that ran last.
- [Hexadecimal ids](hex-ids.md): UUIDs and hashes cross the shuffle as numbers, at half their size.
- [Our own Parquet reader](scan.md): it decodes straight into our batches, in tasks of equal rows.
- [Expressions over a tile](projection.md): computed columns, filters, lookups and UDFs run for a chunk's rows, and not for its pairs.
- [Filters under the join](filtered-scan.md): our reader evaluates them, and prunes row groups as Spark's would.
- [The tile writer](tile-writer.md): a Cartesian product is written as ordinary Parquet without being expanded.
- [Parquet encodings](encodings.md): pairs are listed so that stretches of rows repeat, and each column gets the fastest encoding that keeps the row small.
- [Known matches](known-matches.md): the writer makes zstd's matches from the order of the pairs, and searches only some pages of long text.
- [Spilling](spilling.md): a shuffle partition that does not fit in memory is partitioned again as it arrives.
- [JVM start-up](start-up.md): a class-data archive, class preloading, warm-up joins and the choice of collector.
- [JIT compiler directives](compiler.md): the optimising compiler takes only the packages that matter.
- [Which mechanisms earn their place](mechanisms.md): each was switched off and measured, one was deleted, and two more were deleted by mistake.
- [Keys first](keys-first.md): a filter or a shuffle of hashes keeps rows without a partner out of the shuffle.
- [Decoding only kept rows](selective-read.md): lead columns first, pooled pages, and tasks of whole row groups.
- [Wide rows](wide-rows.md): a row is packed once, and moves as a record and its text.
- [Compressing the shuffle](shuffle-compression.md): LZ4 on text for clusters, and zstd for slow networks.
- [Nested columns as leaves](nested-columns-as-leaves.md): each leaf is an ordinary column, so the shuffle and the join know nothing of nesting.
- [The writer on logs](writer-on-logs.md): why a value cost more in a wide table.
- [A second round that costs what it routes](deferred-rows-anywhere.md): the copy of the deferred rows was nearly never where its reader ran.
- [The host as the unit of a large shuffle](host-shuffle.md): a simulated driver plans 100 TB for 32,000 cores in half a gigabyte.
- [Tables of very many files](many-files.md): one parallel listing, and footers on the workers.
- [Small files in partitioned results](regrouped-files.md): tasks park their small shares, and a further stage writes them by folder.
- [Verifying a result of very many files](verify-at-scale.md): linear in the files, and one range of keys at a time.
- [One table for each executor](streamed-join.md): the streamed join.
- [The planner counts stored bytes and order](stored-width.md): a clustered log was shuffled into a result of seven times the size.
- [Wide row groups, large footers and large values](waiting-for-memory.md): tasks share what they can, and wait for the rest.
- [Thousands of output folders](thousands-of-folders.md)
- [A hot key that is larger than the disks](hot-key-in-waves.md): compression first, and then several waves for one key.
- [Copying the large side's column chunks](copied-chunks.md)
- [Keeping dictionary ids from the reader to the writer](thinned-chunks.md): a sixth less CPU on wide logs, and what stands in the way of more.
- [Smaller encodings where a result is replicated or remote](price-of-a-byte.md)
- [Page indexes](page-indexes.md)
- [The fixed cost of a cold join](fixed-cost.md): Scala's lambdas as archived classes, profiling code on many cores, and the first statement from Spark SQL.
- [What the stages before the routing cost](before-the-first-row.md): ranges instead of seeks on HDFS, measuring pages, and checked arithmetic.
- [The first row at full size](the-first-row-at-full-size.md): one stage of footers, 1.4 calls to the name node for each file in place of 9, and why the mappers still get exact rows.
- [The ten logs through Spark SQL](logs-through-sql.md): the gap is mostly Spark's start and the compiler.
- [Matching the high bytes of wide integers](high-bytes.md): times and large ids take about 5 bytes in place of 6.4.
- [Joins in which most rows have no partner](selective-joins.md): a thinner profile, and scattered rows read by column.
- [Kernels that ran uncompiled](cold-kernels.md): the quick compiler first, and a warm-up for the streamed join.
- [Narrow rows that were streamed for nothing](padded-keys.md): the cost of repeated keys, and gathering from the table.
- [Even waves](even-waves.md): a write's last stage reads Spark's shuffle in equal tasks.

## The commit

- [The commit protocol for a folder](commit.md): one rename, forced files, and fencing of zombies and concurrent writers.
- [One version of the inputs](input-versions.md): how a changed file is noticed, and when a repeated command is the same job.
- [Partitioned writes](partitioned-writes.md): tiles are cut by partition value, and one folder is written at a time.
- [A rerun or the next load](rerun-or-next-load.md): a run compares its rows with those of an interrupted one, and asks if that does not settle it.
- [Appends, and what readers see](appends-and-readers.md): only a rerun of the same job replaces an interrupted append; which writes are atomic, and which cannot be.
- [Tables of the catalog](catalog-tables.md): partitions are swapped one by one, and a rerun finishes an overwrite of its own input.
- [Plain Parquet on an object store](object-stores.md): Hadoop's committers, with the driver committing the winning tasks.
- [A store that refuses writes](refused-writes.md): the stage waits, and the shuffle is kept.
- [Iceberg tables](iceberg.md): the plain Java API, and one compare-and-set of our own.
- [Table formats from Spark SQL](table-formats.md): only the data files are ours, and the format commits them.
- [Commit requests that arrive late](unknown-outcomes.md): a job deletes nothing once it has sent its commit to a catalog.
- [A run id names one write to one target](one-write-per-run-id.md): why plans and rows are no longer compared.
- [A `saveAsTable` that changes a definition](changing-a-definition.md): why its table can still be missing after a crash.
- [Run ids](run-ids.md): where the id is kept, and which statement of a run it means.

## Faults

- [Sides that are computed again](repeatable-sides.md): unordered input is sorted, and a rerun is compared in every byte; a query that is evaluated twice keeps its order.
- [Surviving faults](surviving-faults.md): the failure detector, timeouts, hung disks, and the error for too few machines.
- [Broken links and slow machines](broken-links.md): shuffle blocks are fetched through a proxy where a link is broken.
- [A broken link to a data node](data-node-links.md): a probe, and not a time-out, ends the wait of a read or a write.
- [Quick recovery as a plugin](resilience-plugin.md): it excludes executors inside Spark's scheduler; a damaged block is a failed fetch.
- [Failovers and restarts](late-bugs.md): a frozen name node, a false lack of space, a stray executor and a deposed master.
- [Heartbeats of thousands of executors](heartbeats-at-scale.md): the failed executors are sent only when they change.
- [Resuming and waves](resuming-and-waves.md): one run over some ranges of keys, recorded without a barrier.
- [A silent worker, without the plugin](silent-workers.md): the join forgets its own blocks there, and submits the stage again.
- [Faults of stores](faults-of-stores.md): a busy store is no corrupt file; encryption zones, quotas and erasure coding.

## Spark SQL and the command line

- [Spark SQL integration](spark-sql.md): which joins and writes the extension takes, and what it costs.
- [Leaving the jar on](leave-it-on.md): a join is taken for our write, or on evidence from a small sample or from Spark's own shuffle.
- [Queries that end early](ending-early.md): a join under a limit stays Spark's, and `EXISTS` is ours only where its repeated tries pay.
- [The join of a MERGE](merge.md): taken on the same evidence; a shuffle by row id keeps the check for double matches exact.
- [Our nodes and Spark's optimizer](optimizer-rules.md): a join stays Spark's own `Join` until the last rule has run.
- [Undocumented Spark behaviour](what-spark-users-assume.md): overwriting one's own input, `randomSplit`, and other things that users rely on.
- [Errors in an ON clause](errors-in-conditions.md): counted first, and raised only if Spark would reach them.
- [Progress and metrics](progress.md): our tasks report Spark's own metrics, and progress is computed from them.
- [Batches of jobs](night.md): a fair pool for each job, and how the finish is predicted.
- [Sharing a join between jobs](shared-joins.md): one widest join, narrower ones taken from its pairs, and columns encoded once.
- [SQL statements in a batch](statements-in-a-batch.md): their order from their names, and a checkpoint that an append writes inside its commit.
- [Tables that other programs wrote](other-tables.md): partition folder names, hidden files and other inputs that were misread.
- [One source tree for Spark 3.5 to 4.3](spark-versions.md): thin shims, headers for Scala 2.12, and a check at start of all that we link against.
- [Any plan under evenjoin's write](any-plan-under-the-write.md): adaptive execution below the write, the order of rows, and which joins are large.
- [Keeping finished tasks when a shuffle under Spark's rows is lost](one-content-of-a-shuffle.md): exact checksums of each map task.
- [A number of files without a shuffle](merging-files.md): concatenating row groups, and why `ORDER BY` still joins twice.
- [Chains of joins](chains-of-joins.md): a lower join's tasks are the next one's mappers, unions are read directly, and the product goes last.
- [Less work after the join](less-after-the-join.md): generators in the projection, distinct counts before the pairs, and a sort's ranges from a sample.
- [One reader for every path](one-reader-for-paths.md): `sql` and a batch read a path as `join` does, and Spark reads a declared table.
- [Compared sums of doubles](no-exact-sums.md): they are computed once; [exact sums](sums-of-fixed-width.md) gave wrong rows of their own.
- [Ordered fetches](ordered-fetches.md): small blocks are fetched together and sorted.
- [Storing a side once](spooled-sides.md): measured against the audit of its lineage, and not built.
- [Codes for fallbacks](fallback-codes.md): three questions decide a join, and the tags stayed.

## Where it runs

- [The command line on the user's cluster](own-cluster.md): our Spark with the site's settings; YARN's cluster mode, Kerberos, and a folder on S3.
- [Executors that come late](elastic.md): a join is planned for the cluster that it wants, and Spark asks for it.
- [The wheel](wheel.md): it borrows Spark from PySpark, and adds to a site's settings.
- [Reading and writing on an object store](object-store-reads.md): whole column chunks, and writes without LIST or DELETE.
- [Tables as they are](tables-as-they-are.md): a table's own client, field ids, deletes as a filter, and REST catalogs.
- [Remote shuffle services](remote-shuffle.md): attempt numbers, the order of frames, and ranges of mappers.
- [Beside Gluten, Comet and other columnar rules](other-extensions.md): a written join is planned anew without them.
- [Kubernetes](kubernetes.md): real pods on one machine, and what was not tried.

## The cluster launcher

- [Executors on small workers](cluster-startup.md): jobs take turns, and executors start from a class-data archive.
- [What a job on a cluster pays for besides the join](cluster-costs.md): planning while executors start, larger packets and larger buckets.
- [Recovering a coordinator](cluster-catch-up.md): one with an old or empty disk copies what it lacks before it may vote.
- [Upgrading to another version](upgrades.md): old jars in `target`, and old nodes that still run.

## The layout of the code

- [Making room in the Spark module](making-room.md): a package for each job, checked-in plans, and one write for any producer of rows.
- [One plan, one exchange, one scheduler, one ledger](one-of-each.md): what each replaced, why the scheduler has no thread, and why the code did not shrink.
- [Stored formats](stored-formats.md): they have types of their own, and tests open what earlier releases wrote (N7).
- [Spark's private API](spark-shim.md): all of it is in shim packages, which a test checks; and all retries are in one table.
- [Splitting the command line into three modules](modules.md): where the cluster launcher and the reference went, and what they share.
- [Reading the code as a newcomer](newcomer-reading.md): three questions answered from ARCHITECTURE.md alone, and what stood in the way.

## Testing

- [Verifying a result](verify.md): DuckDB fingerprints the true join without making its pairs.
- [Verifying on hundreds of workers](verify-on-workers.md): the same check, inside plain Spark tasks.
- [Mutation testing](breaking-it.md): which tests catch which bugs that were put in on purpose.
- [Fuzzing with hostile inputs](hostile-inputs.md): damaged files, forged manifests and malicious paths.
- [Fuzzing SQL against stock Spark](sql-fuzzer.md): random queries, how errors are compared, and the bugs planted to test it.
- [The fault harness](fault-harness.md): it records what clients see while machines fail, and checks that against the promises.
- [SQL statements under faults](statements-under-faults.md): the same fault strikes Spark with our jar and without it.
- [How long the tests take](test-times.md): three sizes of test run, and what made the build cheaper.
- [A name node on an overloaded machine](cold-name-node-on-a-busy-machine.md): why a test of old disks once gave up waiting.
- [Benchmarking fairly](peers.md): how each peer was tuned, and how each answer is checked.
- [An independent check of keys first](check-of-keys-first.md): a lazy join's second scan lost a table that it overwrote.
- [A check of leaves, frames and the writer](check-of-leaves-frames-and-the-writer.md): no value changed, with or without killed executors.
- [A check of the paths of large jobs, and of quick recovery](check-large-jobs.md): an endless wait, a leak into the staging folder, and why the plugin is not a default.
- [A check of the streamed join, copied chunks and page indexes](check-of-streamed-joins-and-copies.md): concurrent tables exhausted the heap.
- [A check of resuming, waves and run ids](check-of-resuming-and-run-ids.md): resuming held, and a run id skipped three kinds of write.
- [A check of chains, the steps after a join and MERGE](check-of-chains-and-merges.md): they held, and a seeded `rand` beside nested columns did not.
- [A check of the new reads of tables, and of the shorter start](check-of-tables-and-start.md): they held.
- [A check of any plan under the write](check-of-whole-statements.md): eight fixes, and where steady losses still fail a write.
- [A check of exact sums, ordered fetches, restated filters and upgrades](check-of-sums-filters-and-upgrades.md): two fixes, and what exact sums cost.
- [A check of the smallest encodings and of long scans](check-of-encodings-and-long-scans.md): no wrong row; a chain of inner broadcast joins had become slower, and is Spark's again.
- [A check of run ids, resuming, exact sums, lost shuffles and cached footers](check-of-run-ids-sums-and-losses.md): four faults under a run id.

## Bugs

One entry for each bug that was found in 0.2.0 or in a fix of it: how it showed, its cause, the fix, the test and the cost.

### Writes of plain Parquet

- [W1: a misspelt `partitionOverwriteMode` deleted all other partitions](bug-w01-misspelt-overwrite-mode.md)
- [W2: `saveAsTable` succeeded with no rows in a table that purges its files](bug-w02-save-as-table-purged.md)
- [W3: `saveAsTable` with `partitionBy("DAY")` left corrupt metadata](bug-w03-save-as-table-partition-case.md)
- [W4: after `saveAsTable`, cached queries gave the old rows](bug-w04-save-as-table-stale-cache.md)
- [W5: an overwrite replaced a folder that the user may not write](bug-w05-write-protection.md)
- [W6: a statement with two inserts doubled rows, and read its own](bug-w06-multi-insert.md)
- [W7: our write to an object store deleted the unfinished files of Spark's](bug-w07-shared-temporary-folder.md)
- [W8: two overwrites on an object store left the rows of both](bug-w08-two-overwrites-on-a-store.md) **Open, wholly or in part.**
- [W9: an overwrite on an object store kept `_spark_metadata`](bug-w09-overwrite-keeps-stream-log.md)
- [W10: an overwrite of a link deleted its target, and writes below a linked partition failed](bug-w10-links.md)
- [W11: an overwrite of a partition tore an append to it](bug-w11-overwrite-tears-append.md)
- [W12: an overwrite dropped a partition that was inserted after its commit](bug-w12-overwrite-drops-later-insert.md)
- [W13: after a power loss, the next write deleted both the old partition and the new](bug-w13-record-not-forced.md)
- [W14: a crash before the catalog was told left a table with part of its new rows](bug-w14-crash-before-catalog.md)
- [W15: after a crash between an overwrite's renames, a table read as empty, and dropped rows came back](bug-w15-between-two-renames.md) **Open, wholly or in part.**
- [W16: a rerun with a run id doubled rows, and a new load with another `now()` added none](bug-w16-rerun-with-other-constants.md)
- [W17: a glob read the rows of a job that never committed](bug-w17-glob-reads-staged-files.md)
- [W18: a write over a semi or anti join fell to Spark's writer](bug-w18-semi-join-under-its-write.md)
- [W19: the jar failed writes that have no join](bug-w19-jar-fails-other-writes.md)
- [W20: a failed commit returned while its deletes still ran](bug-w20-calls-outlive-a-failed-commit.md)
- [W20, second half: a replaced ORC file gave Spark's error, and not `INPUT_CHANGED`](bug-w20-changed-orc-file.md)
- [W21: a reader of a plain folder sees part of a write](bug-w21-reader-sees-part-of-a-write.md) **Open, wholly or in part.**
- [W22: on S3, a slow append doubled the rows of its rerun](bug-w22-slow-append-doubles-rows.md)
- [W23: on S3, `join` without `--overwrite` deleted confirmed rows](bug-w23-marker-licenses-anything.md)
- [W24: with the magic committer, an empty partitioned result never committed](bug-w24-magic-committer-empty-result.md)
- [W25: a colon in the output's name failed the commit on S3](bug-w25-colon-in-output-name.md)
- [W26: with our jar in Spark's `jars/`, a connector from `--packages` was not found](bug-w26-connector-from-packages.md)

### Batches

- [B1: two batches on one table deleted each other's staged files](bug-b01-batches-delete-staged-files.md)
- [B2: a batch that woke from a pause still wrote](bug-b02-woken-batch-writes.md)
- [B3: an overwrite that started over replaced the winner's result](bug-b03-woken-overwrite.md)
- [B4: a job that replaced its own Iceberg input dropped an append](bug-b04-self-replace-loses-append.md)
- [B5: on a cluster, a new table was committed empty](bug-b05-table-on-workers-disks.md)
- [B6: a second run redid a join line, and skipped the statements after it](bug-b06-join-line-redone.md)
- [B7: `PARTITION ... IF NOT EXISTS` replaced a partition that existed](bug-b07-if-not-exists-overwrites.md)
- [B8: `CREATE TABLE AS` deleted files in its folder](bug-b08-new-table-deletes-files.md)
- [B9: a second run took a created table for empty](bug-b09-restored-table-is-empty.md)
- [B10: a statement was skipped although its meaning had changed](bug-b10-other-time-zone-taken-for-same.md)
- [B11: a rerun doubled an append to a table that lay elsewhere](bug-b11-rerun-doubles-append.md)
- [B12: lines ran before the lines whose results they read](bug-b12-lines-run-too-early.md)
- [B13: a `SET` swallowed the lines after it, and `now()` differed between lines](bug-b13-set-swallows-lines.md)
- [B14: a signal in Spark's commit gave "committed nothing", with rows visible](bug-b14-signal-in-sparks-commit.md)

### Queries

- [Q1: one lost executor made a write lose and double rows](bug-q01-mixed-copy.md)
- [Q2: SQL settings did not reach our tasks](bug-q02-settings-missing-in-tasks.md)
- [Q3: a null text or decimal reached expressions as an empty text or as zero](bug-q03-null-read-as-empty.md)
- [Q4: a scalar subquery that found two rows doubled the join's rows](bug-q04-scalar-subquery-doubles-rows.md)
- [Q5: two writes of one DataFrame disagreed on `rand(42)`, and two projections on row ids](bug-q05-seeded-split.md)
- [Q6: `input_file_name()` over the join was empty](bug-q06-input-file-name-is-empty.md)
- [Q7: two partitions with one location both got the value of one](bug-q07-partitions-share-a-location.md)
- [Q8: on Spark 3.5, the older names of the rebase settings were ignored](bug-q08-legacy-rebase-names.md)
- [Q9: a column that is recoded thirty times hung the optimizer](bug-q09-recoded-column-hangs-optimizer.md)
- [Q10: a second name for a text key failed the join](bug-q10-copy-of-key-gets-dictionary.md)
- [Q11: an intact file of fastparquet's was called corrupt](bug-q11-padded-page-called-corrupt.md)
- [Q12: 4,000 columns exhausted a heap in which Spark finishes](bug-q12-wide-table.md)
- [Q13: on Spark 3.5, a correlated sum over a skewed join failed in the optimizer](bug-q13-correlated-sum-overflows.md)
- [Q14: we failed on values that Spark never reads](bug-q14-fails-where-spark-finishes.md) **Open, wholly or in part.**
- [Q15: fastparquet read our delta-encoded times wrongly](bug-q15-fastparquet-misreads-wide-deltas.md)
- [Q16: field ids inside a struct were dropped](bug-q16-nested-field-ids.md)
- [Q16: a filter on a packed result saw rows that an earlier one had removed](bug-q16-packed-filters-out-of-order.md)
- [Q17: a self-join computed its side twice](bug-q17-side-computed-twice.md)
- [Q18: a write that started over reused half-recomputed shuffles](bug-q18-start-over-on-mixed-shuffles.md)
- [Q19: one Connect client's write ran another client's code](bug-q19-other-clients-code.md)
- [Q20: a Python UDF of a partition column failed the write](bug-q20-python-udf-on-partition-column.md)
- [Q21: a V2 scan was built before its filters were pushed down](bug-q21-scan-built-before-pushdown.md)
- [Q22: `evenjoin.configure()` dropped the user's packages and extensions](bug-q22-configure-drops-packages.md)

### Table formats and the command line

- [T1: a filter dropped the older files of a widened Iceberg column](bug-t01-promoted-iceberg-types.md)
- [T2: after a `chmod` of an input, an Iceberg `INSERT` committed and then threw](bug-t02-iceberg-insert-commits-and-throws.md)
- [T3: a finished write to a Delta or Iceberg table did not survive a power cut](bug-t03-unforced-table-metadata.md)
- [T4: an `io-impl` in the catalog turned off the forcing of metadata](bug-t04-io-impl-turned-off-forcing.md)
- [T5: a Delta table's partition was joined with its removed files](bug-t05-part-of-a-table-with-a-log.md)
- [T6: our scan of an Iceberg table skipped damaged files, and named files otherwise](bug-t06-plain-scan-differed-from-icebergs.md)
- [T7: `--overwrite` deleted files that an Iceberg input had imported](bug-t07-overwrite-of-imported-files.md)
- [T8: Iceberg keys that are not UTF-8 matched each other](bug-t08-iceberg-text-that-is-not-utf8.md)
- [T9: `join` believed a stale schema of Spark's in a footer](bug-t09-stale-spark-schema.md)
- [T10: a site's settings changed the result of `join`](bug-t10-site-settings-changed-a-join.md)
- [T11: `evenjoin sql` cut times to milliseconds, and failed on a single null](bug-t11-sql-printed-wrong-values.md)
- [T12: `verify` accepted rounded ids, and rejected an exact result with nanoseconds](bug-t12-verify-and-lossy-casts.md)
- [T13: `--never-match 2027` also stopped the date 2027-01-01 from matching](bug-t13-never-match-cast-leniently.md)
- [T14: three kinds of intact input failed on the command line](bug-t14-intact-inputs-that-failed.md)
- [T15: two changes of an input went unnoticed](bug-t15-unnoticed-changes.md)

### Security and our own cluster

- [S1: a stranger wrote to ZooKeeper, and a worker ran the stranger's command](bug-s01-zookeeper-without-secret.md)
- [S2: HDFS, the catch-up port and the web pages took anyone](bug-s02-hdfs-without-secret.md)
- [S3: `cluster up` let any local user run code as its owner](bug-s03-local-cluster-without-secret.md)
- [S4: `verify` ran whatever SQL a manifest held](bug-s04-verify-ran-a-manifests-sql.md)
- [S5: files planted in a shared folder misled the clean-up](bug-s05-planted-files.md)
- [S6: an embedded join gave its rows to any local user](bug-s06-embedded-join-open-to-local-users.md)
- [S7: coordinators lost a confirmed file while one of them caught up](bug-s07-busy-peer-taken-for-empty.md)
- [S8: a cluster that grew from one worker kept one copy](bug-s08-grown-cluster-one-copy.md)
- [S9: a copy of a cluster's folder reached the original](bug-s09-copied-folder.md)
- [S10: `put` left out a dangling link, and `get` forced nothing to disk](bug-s10-put-and-get.md)
- [S11: `cluster down` killed processes outside a container](bug-s11-down-kills-strangers.md)
- [S12: the manifest ignored redaction, and local files Hadoop's umask](bug-s12-manifest-and-umask.md)
- [S12: a secret that every user could read was accepted](bug-s12-readable-secret-file.md)
- [S13: a command failed if the only coordinator restarted while Spark started](bug-s13-failed-start.md)
- [S14: a coordinator from a backup gave no file, and three interrupted commands left a mess](bug-s14-restored-coordinator.md)
- [S15: a minority of the workers can take every copy of a block](bug-s15-copies-for-a-majority.md) **Open, wholly or in part.**
- [S16: YARN's cluster mode passed our arguments through a shell](bug-s16-yarn-arguments.md)
- [S17: `join` wrote a site's encrypted rows in clear](bug-s17-join-wrote-encrypted-rows-in-clear.md)
- [S18: the wheel ran a script that another user had planted](bug-s18-planted-cache.md)

### The run time and the load

- [R1: with encryption, a skewed join whose mapper spilled always failed](bug-r01-encrypted-empty-blocks.md)
- [R2: on Spark 3.5, the plugin killed every executor](bug-r02-plugin-killed-executors-on-spark-3.5.md)
- [R3: on Spark 3.5, interrupting a write could stop the application](bug-r03-interrupt-stopped-the-application.md)
- [R4: one cancelled query made a cached join fail for good](bug-r04-cancelled-cache-stayed-failed.md) **Open, wholly or in part.**
- [R5: under dynamic allocation, a write pinned its executors](bug-r05-executors-never-released.md)
- [R6: a calm join of 4,000 rows took 70 s](bug-r06-calm-join-waited-a-minute.md)
- [R7: beside other jobs, a write never ended, or its last task starved](bug-r07-livelock-and-starved-last-task.md)
- [R8: a lookup that fans out broke the load bound, and the report did not show it](bug-r08-lookup-that-fans-out.md) **Open, wholly or in part.**
- [R9: one scan task can have most of a side](bug-r09-one-scan-task-has-most-of-a-side.md) **Open, wholly or in part.**
- [R10: a join that feeds Spark's operators had no budgets](bug-r10-no-budgets-under-sparks-operators.md) **Open, wholly or in part.**
- [R11: workers that started late or returned broke the load bound](bug-r11-workers-that-start-late-or-return.md) **Open, wholly or in part.**
- [R12: beside other jobs, the load cap was lifted after 3 s](bug-r12-cap-lifted-beside-other-jobs.md)
- [R13: sides with two resource profiles failed, and a loss can fail a lazy join](bug-r13-resource-profiles-and-reruns.md) **Open, wholly or in part.**

### Memory

- [M1: the bitmaps of a giant key's matches exceeded the driver's limit](bug-m01-match-bitmaps-on-the-driver.md)
- [M2: `explain` sent the driver every task's key counts](bug-m02-key-counts-to-the-driver.md)
- [M3: a scan of 100 columns left the shuffle no memory](bug-m03-scan-starves-the-shuffle.md)
- [M4: grouping by a long value over a skewed join overflowed](bug-m04-group-by-long-value.md)
- [M5: a slice outgrew its memory while it was loaded](bug-m05-slice-outgrows-its-memory.md)
- [M6: out of heap, an embedded join exited with 52 and said nothing](bug-m06-heap-exhausted.md)

### Other writers' files, and typed files

- [N1: Iceberg values of other classes](bug-n01-iceberg-values-of-other-classes.md)
- [N2: statistics that do not cover a row](bug-n02-statistics-that-do-not-cover-a-row.md)
- [N3: invisible characters in files that people type](bug-n3-invisible-characters.md)
- [N5: tables whose files differ in type](bug-n5-types-differ-between-files.md)
- [N6: unsupported files were called corrupt, and the command line read only Parquet](bug-n6-unsupported-called-corrupt.md)
- [An attempt to break the fixes of N1, N2, N5 and N6](check-of-inputs.md)

### Found while mending or attacking the others

- [Our write skipped two steps of Spark's own](bug-new-checks-of-sparks-write.md)
- [Under `binaryAsString`, a binary column of Spark's own files became text](bug-new-declared-bytes-became-text.md)
- [At a site with SQL settings, a batch's `join` lines had a time of their own](bug-new-join-line-lost-the-batchs-time.md)
- [A link into a table with a log was still joined with its removed files](bug-new-links-into-a-table-with-a-log.md)
- [An overwrite of partitions, or on an object store, deleted rows that came after its submission](bug-new-overwrite-of-partitions-deletes-later-rows.md)
- [A user who may only read a table failed on the record of an overwrite](bug-new-reader-without-write-access.md)
- [A site's calendar setting shifted the ancient dates of an Iceberg input](bug-new-rebased-iceberg-dates.md)
- [A side that Spark shares through a broadcast or a cache was still computed twice](bug-new-side-shared-by-broadcast-or-cache.md)
- [A split by `rand(42)` still overlapped if only one part went through our write](bug-new-split-between-write-and-query.md)
- [Some tables were not mended after a crashed overwrite, and others were looked at needlessly](bug-new-tables-that-were-not-restored.md)
- [A shuffle that Spark never ran was taken for a lost one](bug-new-unread-shuffle-taken-for-lost.md)
- [`verify` rejected an exact result that was computed with a double](bug-new-verify-and-double-literals.md)
- [A write waited for ever for another user's dead job](bug-new-waiting-for-another-users-job.md)
- [An overwrite that adaptive execution took from us destroyed the table](bug-new-adaptive-plan-took-the-write.md)
- [`sql` exited with 0 though its answer was not written](bug-new-answer-on-a-full-disk.md)
- [Overwrites of different partitions failed each other if their folder was new](bug-new-backfill-into-a-new-folder.md)
- [`verify` called a file corrupt whose path has a backslash and `[` or `?`](bug-new-backslash-in-a-path.md)
- [A data node whose clock was ten hours ahead would refuse every block](bug-new-block-tokens-and-clocks.md)
- [A join failed with `WORKERS_BUSY` beside its own query, or beside short tasks](bug-new-busy-workers-that-get-on.md)
- [A join discarded what had been read of a cache, so generated ids changed](bug-new-cache-discarded-without-a-fault.md)
- [An Iceberg catalog's own Hadoop settings did not reach our scan and our writer](bug-new-catalogs-hadoop-settings.md)
- [A checkpoint reported a line as committed whose result a later run had replaced](bug-new-checkpoint-skips-a-replaced-line.md)
- [A truncated file of groups made an aggregate over a join answer wrongly](bug-new-damaged-groups.md)
- [One flipped bit in a spill file was committed as a wrong value](bug-new-damaged-spill.md)
- [Replacing the workers' disks one at a time lost files](bug-new-disks-replaced-in-turn.md)
- [Spark 4.3 could not read our cluster's HDFS in the documented way](bug-new-documented-login-of-spark.md)
- [A `DROP TABLE` of a missing table counted as done in the second run](bug-new-drop-of-a-missing-table.md)
- [A node ran in another user's folder, and three smaller ways around the secret](bug-new-folders-and-pages-without-the-secret.md)
- [A glob missed a partition that a dead overwrite had set aside](bug-new-glob-misses-a-partition.md)
- [An impostor at a stopped daemon's port was taken for the daemon](bug-new-impostor-at-a-stopped-port.md)
- [A batch's interrupted append was doubled by a run with another checkpoint or text](bug-new-interrupted-line-under-another-name.md)
- [Under dynamic allocation, kept matches exhausted the driver's heap](bug-new-kept-matches-exhaust-the-driver.md)
- [A join failed under `spark.kryo.registrationRequired`](bug-new-kryo-with-required-registration.md)
- [A cache or a broadcast under a side could still mix two computations](bug-new-mixed-cache-or-broadcast.md)
- [The only coordinator, restored from a backup, could destroy newer blocks](bug-new-old-disk-noticed-too-late.md)
- [An overwrite deleted a file that was rewritten after its submission](bug-new-overwrite-deletes-rewritten-file.md)
- [Partition values that their text cannot tell apart were merged](bug-new-partition-values-without-a-name.md)
- [A batch's declared table lacked some of its partitions](bug-new-partitions-that-a-repair-misses.md)
- [`join` changed the precision of a time that Spark had written](bug-new-precision-of-times.md)
- [On an object store, a fenced append could succeed, and a commit could fail another without need](bug-new-races-of-commits-on-a-store.md)
- [A repeat of a job that 0.2 had got wrong reported that result as committed](bug-new-repeat-keeps-an-old-wrong-result.md)
- [Three small faults of the SQL rules](bug-new-rules-that-took-too-much.md)
- [A batch's second run gave a declared table other columns](bug-new-second-run-infers-other-columns.md)
- [In a batch's second run, a table lacked a partition that a dead overwrite had set aside](bug-new-second-run-misses-a-partition.md)
- [A write over a semi join failed on rows that the join removes](bug-new-semi-join-kept-above-a-bad-value.md) **Open, wholly or in part.**
- [An interrupted shared join kept a job's lease](bug-new-shared-write-keeps-a-lease.md)
- [`evenjoin sql` failed under the legacy parser of times](bug-new-sql-under-the-legacy-parser.md)
- [`DATE 'today'` in a batch's `join` line was not the batch's time](bug-new-time-literals-in-join-lines.md)
- [After an upgrade, the nodes of 0.2.0 could go on without the secret](bug-new-upgrade-left-old-nodes-open.md)
- [`verify` rejected an exact result that computes with a float or divides decimals](bug-new-verify-computes-otherwise.md)
- [After a crash, the only coordinator took its own disk for an old one](bug-new-own-disk-looked-old.md)
- [A glob got half of a commit](bug-new-glob-gets-half-a-commit.md)
- [A write to a similar path was taken for a repair, and read part of a commit](bug-new-write-taken-for-a-repair.md)
- [An overwrite from a cache that was not yet filled destroyed the table](bug-new-overwrite-from-an-unfilled-cache.md)
- [Some readers still missed a folder that was set aside, or read part of an append](bug-new-globs-that-are-still-missed.md)
- [A batch read the table that a temporary view hides](bug-new-batch-skipped-a-view.md)
- [Blocks can be altered on their way](bug-new-blocks-are-not-signed.md) **Open, wholly or in part.**
- [A broadcast inside a cache could mix two computations](bug-new-broadcast-in-a-cache.md) **Open, wholly or in part.**
- [A cache that we did not watch could mix two computations](bug-new-caches-that-were-not-watched.md)
- [Some spellings of the current time escaped a batch's time](bug-new-clock-read-by-the-analyzer.md)
- [An impostor could give a false status of a Spark master or worker](bug-new-false-status-page.md)
- [A glob read the part that `cluster put` had copied](bug-new-glob-reads-half-a-put.md)
- [Under the fair scheduler, a join of an indeterminate side waited until another job had ended](bug-new-indeterminate-side-waits.md)
- [A join line was refused a folder over which a table had been made](bug-new-join-line-after-a-new-table.md)
- [Our rules missed subqueries and as-of joins](bug-new-joins-that-our-rules-missed.md)
- [A late second attempt of a map task hid a mixture](bug-new-late-duplicate-hides-a-mixture.md)
- [A batch could not rerun an interrupted line that reads its own table in a subquery](bug-new-line-that-reads-its-interrupted-table.md)
- [An overwrite behind a lazy checkpoint or `df.rdd` destroyed the table](bug-new-overwrite-behind-a-lazy-checkpoint.md)
- [The rerun of an interrupted overwrite applied twice if its own input was hidden](bug-new-own-input-behind-a-cache.md)
- [The profile sent the driver keys for every scan task](bug-new-profile-grows-with-the-tasks.md)
- [Whoever took a stopped data node's port could relay its blocks, and change them](bug-new-relay-to-another-data-node.md)
- [Three coordinators that crashed just after a write never left safe mode](bug-new-safe-mode-never-ended.md)
- [After three coordinators were restored from backups, a new file was read with a forgotten file's bytes](bug-new-three-coordinators-from-backups.md)
- [A delegation token outlived the secret under which it was fetched](bug-new-token-outlives-its-secret.md)
- [Two joins of one query could wait for each other for ever](bug-new-two-joins-redraw-the-sql-tab.md)
- [A tile could get the kept matches of another](bug-new-two-tiles-with-one-checksum.md)
- [A data node served no block once its name resolved otherwise](bug-new-data-node-looked-its-name-up-again.md)
- [`cluster down` left the frozen daemons of a dead node](bug-new-frozen-daemons-outlive-down.md)
- [We looked at an RDD's shuffles only after Spark's own stages had read it](bug-new-losses-before-our-first-look.md) **Open, wholly or in part.**
- [Two losses that another attempt of the join did not mend](bug-new-losses-that-no-attempt-mends.md) **Open, wholly or in part.**
- [A loss went unnoticed under an RDD that a cache's broadcast or a range had read](bug-new-rdd-read-by-a-cache-or-a-range.md) **Open, wholly or in part.**
- [After a failed query, a cache and one made from it held different generated ids](bug-new-replanned-cache-left-its-readers.md)
- [A file in a table's root hid a partition that was set aside](bug-new-file-in-the-root-hides-a-partition.md)
- [A reader missed a linked folder that was set aside](bug-new-linked-folder-is-missed.md)
- [Two links in a loop hung the command line](bug-new-links-in-a-loop-hang-the-listing.md)
- [A folder that is set aside fails the read of its neighbours](bug-new-neighbour-fails-a-read.md) **Open, wholly or in part.**
- [The rerun of an overwrite applied twice if it read its own folder through a link](bug-new-own-input-through-a-link.md)
- [A cached or refreshed glob lost what an overwrite had replaced](bug-new-refreshed-glob-loses-replaced-files.md)
- [A batch misread some of its SQL, and could be an hour off](bug-new-a-batch-misread-its-sql.md)
- [A batch's statement computed a CTE with generated ids once for each use](bug-new-batch-computed-a-cte-twice.md)
- [In a batch, a computed 'today' could be the wrong day, and a pivot lost a column named current_date](bug-new-computed-words-and-pivots.md) **Open, wholly or in part.**
- [`cluster get` copied part of a commit, and the copy passed for whole](bug-new-copy-of-half-a-commit.md)
- [A batch refused to drop a table over a glob](bug-new-drop-of-a-glob-was-refused.md)
- [A batch could not drop a managed table on HDFS](bug-new-drop-of-a-managed-table-on-hdfs.md)
- [A batch's `DROP TABLE` waited for a frozen name node without an error](bug-new-drop-waited-for-a-frozen-name-node.md)
- [A disk that was freed counted as bad for ten minutes](bug-new-freed-disk-counts-as-bad.md)
- [A glob that began in a missing folder passed over it](bug-new-glob-that-begins-in-a-missing-folder.md)
- [Globs that Spark forgets, and folders that come back during a listing](bug-new-globs-that-spark-forgets.md)
- [A coordinator whose disk hung kept the lead](bug-new-hung-coordinator-kept-the-lead.md)
- [An index over a join named another row in each query](bug-new-index-over-a-broadcast-join.md)
- [A reader behind a link to a partition missed a deeper one](bug-new-link-to-a-year-misses-its-day.md)
- [Under the old fetch protocol, a loss inside a cache or an RDD went unnoticed](bug-new-losses-without-ages.md) **Open, wholly or in part.**
- [A test of failover timed HDFS's own start](bug-new-name-node-test-timed-hdfs-start.md)
- [More jobs completed a lazy checkpoint during a loss](bug-new-other-jobs-complete-a-checkpoint.md)
- [The rerun of an overwrite applied twice if its own input had another name, or had been collected](bug-new-own-input-under-another-name.md) **Open, wholly or in part.**
- [`join --partition` wrote into a folder that held a flat result](bug-new-partition-beside-a-flat-result.md)
- [`join --partition` left the old rows in a folder that was escaped differently](bug-new-partition-that-another-program-escaped.md)
- [An overwrite left the old rows in a folder that was escaped as UTF-8](bug-new-partition-that-is-escaped-as-utf-8.md)
- [A raised `node --copies` left old files with the old number, and status said that none lacked a copy](bug-new-raised-copies-left-old-files.md)
- [Three ways to mislead a batch's second run](bug-new-second-runs-that-were-misled.md)
- [A new plan or a scalar subquery computed a shared side twice](bug-new-shared-side-in-a-new-plan.md)
- [N4: one folder could get two kinds of timestamp](bug-new-two-kinds-of-timestamp.md) **Open, wholly or in part.**
- [After a loss, two uses of a side still got different values](bug-new-two-uses-after-a-loss.md)
- [Spark substituted `${...}` in the expressions of `join`](bug-new-variables-in-join-options.md)
- [Our write completed no lazy checkpoint](bug-new-write-completes-no-checkpoint.md)
- [The rerun of an overwrite applied its change twice if `applyInPandas` read the folder](bug-new-own-input-in-a-function-over-groups.md)
- [The rerun of an overwrite that reads another partition kept later rows](bug-new-rerun-keeps-later-rows.md)
- [A truncated block of the user's cache on disk lost rows](bug-new-truncated-cache-of-the-user.md) **Open, wholly or in part.**
- [Under the legacy parser, `evenjoin sql` printed a year without its era](bug-new-year-without-its-era.md)
- [A stage that was submitted again forgot that it had lost work](bug-new-resubmission-forgot-a-loss.md)
- [Spark's reader returned other bytes from sliced pages](bug-new-sparks-reader-and-sliced-pages.md)
- [Delta's CREATE TABLE AS counted as a fallback](bug-new-delta-ctas-counted-as-a-fallback.md)
- [Under a local master, a mixed cache was not discarded](bug-new-forgotten-local-blocks.md)
- [Two uses of a `first` over a join picked different rows](bug-new-two-uses-pick-other-rows.md)
- [A task failed on the sizes of a cached block's copies](bug-new-sizes-of-a-blocks-copies.md)
- [A refused write left no table](bug-new-refusal-after-the-drop.md)
- [No memory was left for Spark's shuffle writer](bug-new-no-memory-for-the-shuffle-writer.md)
- [The fourth loss of an executor in one stage made a write start over](bug-new-fourth-loss-starts-over.md)
- [A streamed join failed on a cluster that got the jar with `--jars`](bug-new-streamed-join-misses-its-own-jar.md)
- [Spark could not read a result's list whose first value came late](bug-new-spark-cannot-read-a-late-list.md)

## The fixes of 0.3's bugs

- [The record of a run](run-record.md)
- [One commit for every write of a join](every-write-one-commit.md)
- [Whose statistics may skip a row](whose-statistics.md)
- [Which sums become exact](narrow-exact-sums.md)
- [When text may be numbers or times](inferred-text.md)
- [Tasks that hang](hung-tasks.md)
- [One result for all uses of an operator](computed-once.md)
- [One watch over all stages of a query](query-watch.md)
- [Two reruns that have no fix](reruns-without-a-fix.md)
- [Deciding whether a statement has happened](run-decision.md)
- [Tests that failed now and then](unsteady-tests.md)
- [What the first fixes of 0.4 cost](runs/cost-of-0.4.md)
- [What the second fixes of 0.4 cost](runs/cost-of-0.4-second.md)
- [What the third fixes of 0.4 cost](runs/cost-of-0.4-third.md)
- [The recorded check of the promises, repeated after the last fixes](runs/promise-check-0.4.md)
- [What the last fixes of 0.4 cost](runs/cost-of-0.4-last.md)

One entry for each bug:

- [A1: false statistics dropped rows](bug-03-a01-false-statistics.md)
- [A2: a stream committed garbage sums](bug-03-a02-stream-sums.md)
- [A3: a compared sum changed `first` and `last` beside it](bug-03-a03-first-beside-a-sum.md)
- [A subquery under OR failed the write of a join](bug-03-a04-digest-fails-write.md)
- [A5: an exact sum no longer equalled a plain one](bug-03-a05-exact-against-plain-sum.md)
- [A6: a compared regression gave NaN where Spark gives null](bug-03-a06-covariance-not-finite.md)
- [A7: a stream could not go on once the jar was added or taken away](bug-03-a07-stream-cannot-resume.md)
- [A8: a restated filter lost its test for null](bug-03-a08-null-guard.md)
- [Spark 3.5 could not read a result with pages that were copied from DuckDB](bug-03-a09-padded-runs.md)
- [After a rename, a snapshot's partition gave another partition's rows](bug-03-a10-renamed-partition-column.md)
- [A folder that had been added to an Iceberg table was read with its deleted rows](bug-03-a11-added-folder.md)
- [A12: a copy-on-write statement brought back a deleted row](bug-03-a12-update-restores-deleted-rows.md)
- [A13: a filter on Iceberg's table `files` failed](bug-03-a13-iceberg-metadata-query.md)
- [A14: the check of cached blocks failed under strict Kryo](bug-03-a14-strict-kryo.md)
- [A retry left a partition out of the catalog](bug-03-c01-retry-and-catalog.md)
- [The retry of an overwrite deleted a later load](bug-03-c02-retry-deletes-later-load.md)
- [A retried append doubled its rows after a table had gained a column](bug-03-c03-new-column-doubles-append.md)
- [On Spark 3.5, an unchanged retry doubled an append with lateral aliases](bug-03-c04-lateral-alias-doubles-append.md)
- [A job that went through a scratch folder was applied twice](bug-03-c05-scratch-folder-applies-twice.md)
- [C6: `saveAsTable` ran again in a retry](bug-03-c06-save-as-table-ignores-the-run-id.md)
- [C7 (K1 and K2): an overwrite that Spark wrote ran again in a retry](bug-03-c07-overwrites-without-a-record.md)
- [A retry was skipped although its imported Python function had changed](bug-03-c08-imported-python-function.md)
- [The rerun of an interrupted write was not recognised after a new column](bug-03-c09-rerun-after-new-column.md)
- [A rerun doubled rows after a crash and a compaction](bug-03-c10-compaction-after-crash.md)
- [A resumed job mixed old and new partition values](bug-03-c11-resume-mixes-partition-values.md)
- [C12: a join of its own Iceberg table was applied twice after maintenance](bug-03-c12-iceberg-applied-twice.md)
- [The offered `complete` doubled a repair](bug-03-c13-repair-completed-again.md)
- [A finished batch blocked the next night's append](bug-03-c14-finished-batch-blocks.md)
- [A rerun completed an older version's wrong rows](bug-03-c15-old-revision-completed.md)
- [A paused driver and its retry both committed](bug-03-c16-woken-driver.md)
- [The offered `replace` lost rows of an append that read its own folder](bug-03-c17-replace-loses-rows.md)
- [A retry through one Connect server never succeeded](bug-03-c18-retry-through-connect.md)
- [D1: a write below a table that was set aside buried it](bug-03-d01-buried-table.md)
- [D2: `saveAsTable` dropped a row that was inserted meanwhile](bug-03-d02-save-as-table-drops-an-insert.md)
- [D3: `saveAsTable` showed some of its partitions](bug-03-d03-save-as-table-some-partitions.md)
- [D4: `saveAsTable` left the old columns over the new rows](bug-03-d04-old-columns-over-new-rows.md)
- [D5: a small join, or one written as CSV, lost the old result](bug-03-d05-fallback-loses-the-old-result.md)
- [D6, C6, K3 and K13: before Spark 4.1, `saveAsTable` dropped the old table first](bug-03-d06-save-as-table-before-spark-41.md)
- [Under a run id, an append created its folder in steps](bug-03-d07-append-creates-its-folder-in-steps.md)
- [D9: in `foreachBatch`, a refusal followed the drop of the table](bug-03-d09-refusal-after-the-drop.md)
- [`schema` swapped the default names of a CSV without a header](bug-03-f-default-names-swapped.md)
- [A CSV with only its header could not be joined on a number](bug-03-f-key-without-values.md)
- [A result stored the mark of inferred text](bug-03-f-result-stored-a-mark.md)
- [The files of a transactional Hive table were read as its rows](bug-03-f-transactional-orc.md)
- [Two stray quotes in a TSV lost the rows between them](bug-03-f01-quotes-in-a-tsv.md)
- [A spreadsheet's times, and figures in JSON strings, were ordered as text](bug-03-f02-times-ordered-as-text.md)
- [Two nights of one export gave a column two types](bug-03-f03-nights-with-other-types.md)
- [Ids of 20 digits were compared as doubles](bug-03-f04-long-ids-as-doubles.md)
- [A cut `.snappy` or `.lz4` file was read as if it were whole](bug-03-f05-cut-snappy.md)
- [The header of a second, concatenated file became a row](bug-03-f06-second-header.md)
- [A filter on ORC lost rows](bug-03-f07-orc-filters.md)
- [Comments and quotes in a batch file swallowed lines](bug-03-f08-batch-swallows-lines.md)
- [ORC files with Hive's `_col0` names shifted their columns](bug-03-f10-orc-of-old-hive.md)
- [`dateFormat` also applied to inferred columns](bug-03-f11-pattern-hit-inferred-columns.md)
- [A declared type changed values](bug-03-f12-schema-changed-values.md)
- [The line `sep=;` of one file dropped a row of each other file](bug-03-f13-sep-line-of-one-file.md)
- [A repeated option replaced the first](bug-03-f14-repeated-option.md)
- [A folder's name replaced the values of its files' column](bug-03-f15-folder-replaced-column.md)
- [A line of only `""` added a row, or lost one](bug-03-f16-quoted-empty-lines.md)
- [One hung disk stopped a join without end](bug-03-h01-one-hung-disk.md)
- [H1, the rest: a hung disk stopped a stage that Spark runs by itself](bug-03-h01-sparks-own-stages.md)
- [A join waited for a task and its copy that both hung](bug-03-h02-task-and-copy-hang.md)
- [One paused worker of five broke the load bound](bug-03-h03-paused-worker-breaks-the-bound.md)
- [A streamed join declined its tasks until two frozen workers woke](bug-03-h04-silent-workers-stall-a-streamed-join.md)
- [H6: the event log seemed to show a load that the report hid](bug-03-h06-filter-and-the-event-log.md)
- [K1, C5 and C7: a retry repeats what Spark or a table format has committed](bug-03-k01-retry-repeats-commands.md)
- [A retry doubled an append after another application had compacted the folder](bug-03-k04-retry-after-compaction.md)
- [K5: a changed byte in a cached block is committed (open)](bug-03-k05-changed-cache-block.md)
- [An overwrite with a hidden read of its folder was applied twice](bug-03-k06-hidden-own-input.md)
- [With a site's own `io-impl`, Iceberg's metadata was forced only after the commit](bug-03-k07b-own-file-io.md)
- [K10 and K19a: two uses of one `first` disagreed](bug-03-k10-two-uses-disagree.md)
- [K16: beside another extension, a truncated cached block went unnoticed](bug-03-k16-caches-of-other-extensions.md)
- [K17: a site's setting brought back Spark's wrong text](bug-03-k17-vectored-reads.md)
- [`verify` shares some of the job's reading](bug-03-k19b-verify-shares-the-reading.md)
- [K32: the values of hot keys reached the event log and the manifest](bug-03-k32-hot-keys-values.md)
- [K51 and K48: fetches from a silent executor waited for Spark's time-outs](bug-03-k51-silent-executor-in-other-stages.md)
- [Two overwrites on an object store fenced each other](bug-03-k54-two-overwrites-both-fail.md)
- [K56: the error came minutes late without workers or a name node](bug-03-k56-late-errors.md)
- [K75 and H7: the report left out executors that other jobs held](bug-03-k75-report-left-out-held-executors.md)
- [K91 to K98: checks that were weaker than they seemed](bug-03-k94-weak-checks-of-the-harness.md)
- [A batch's statements read malformed records as nulls, and lost rows of ORC](bug-03-new-batch-reads-nulls.md)
- [Data nodes that take no blocks stalled a commit](bug-03-new-data-nodes-take-no-blocks.md)
- [One failed listing after an append doubled its rows](bug-03-new-failure-after-commit.md)
- [A lease outlived its job if the name node was away](bug-03-new-lease-that-was-never-closed.md)
- [HDFS stopped when a lost coordinator's host name went with it](bug-03-new-lost-host-name.md)
- [A briefly full disk lifted the guard of an old coordinator](bug-03-new-old-disk-leaves-safe-mode.md)
- [An ORC time in the last second before 1970 comes back a second late](bug-03-new-orc-last-second.md)
- [The command line refused to order UUIDs, names with digits and JSON's ISO dates](bug-03-new-ordinary-text-refused.md)
- [The retry of `join --out-table` ignored delete files, and refilled an emptied table](bug-03-new-retry-after-iceberg-delete.md)
- [A file that could not be looked at was left out of an input](bug-03-new-skipped-files.md)
- [On an object store, readers and reruns missed an unfinished overwrite](bug-03-new-store-overwrite-record.md)
- [Disks that can be written but not read stalled a join](bug-03-new-unreadable-disks.md)
- [`cluster up` did not start a node that it had just stopped](bug-03-new-up-skips-a-dying-node.md)
- [A zone's abbreviation shifted declared timestamps](bug-03-new-zone-abbreviations.md)
- [A batch's statements read CSV and JSON without the checks of `join`](bug-04-batch-reads-text-unchecked.md)
- [Keys and secrets reached the manifest and the event log](bug-04-secrets-of-the-command-line.md)
- [A midnight came after its date, the year 99 was 2099, and BST was refused in London](bug-04-times-in-text.md)
- [K57: some sound inputs were refused](bug-04-sound-inputs-refused.md)
- [A window that was computed once changed the order of a later `collect_list`](bug-04-computed-once-reorders-rows.md)
- [A window under a further window was computed twice](bug-04-window-under-a-half-read-one.md)
- [A batch refused ISO days against some computed constants](bug-04-days-against-computed-constants.md)
- [A hash of inferred text was refused](bug-04-hash-of-inferred-text.md)
- [Statements read folders otherwise than `join` does](bug-04-paths-in-statements.md)
- [`join` failed on `to_date` or `ILIKE` in a filter of partitions](bug-04-filter-of-partitions-asserts.md)
- [Under `inferSchema`, a statement makes numbers of codes](bug-04-codes-under-infer-schema.md)
- [ISO days could not be compared with a computed day](bug-04-iso-days-against-a-computed-day.md)
- [A rule of dashes after a bracketed comment broke a batch of 0.3](bug-04-dashes-after-a-comment.md)
- [Expected failures that accepted any failure](expected-failures-with-a-symptom.md)
- [A batch's statement with a large join skipped the checks of its CSV and JSON](bug-04-large-join-skips-the-checks-of-text.md)
- [An aggregate of one field of a packed struct made an invalid plan](bug-04-field-of-a-packed-struct.md)
- [`verify` approved a declared type that changed a value](bug-04-verify-trusts-declared-types.md)
- [A job was not recognised after a late row or an upgrade](bug-04-options-that-change-a-jobs-identity.md)
- [O1: the status counted the copies on a disk that was gone](bug-03-o01-copies-on-a-replaced-disk.md)
- [O2: the only coordinator's old disk undid a commit unnoticed](bug-03-o02-old-disk-lacks-a-rename.md)
- [O3: a lease took another process for its holder](bug-03-o03-lease-of-another-process.md)
- [O4: a cipher's key in the manifest, and a storage secret in the event log](bug-03-o04-secrets-in-manifests-and-logs.md)
- [O5: `get` and `put` copied staging folders, and could mix two versions](bug-03-o05-copies-of-one-state.md)
- [False statistics dropped rows in a query that is not written](bug-03-statistics-in-sparks-scan.md)
- [A sum beside `max_by` no longer equalled itself](bug-03-sum-beside-max-by.md)
- [The group with the greatest total was lost over a hot key](bug-03-sum-split-in-subquery.md)
- [Two reads of one folder got the rows of one](bug-03-two-listings-share-a-shuffle.md)
- [U1: two splits of a packed result overlapped](bug-03-u01-packed-splits.md)
- [U2: an overwrite from its own result deleted it](bug-03-u02-overwrite-from-own-result.md)
- [U3: an insert into a table `USING evenjoin` hid all its rows](bug-03-u03-insert-into-result.md)
- [U4: the reader of results left out appended rows](bug-03-u04-appended-rows-left-out.md)
- [U5: a filtered count expanded a packed result](bug-03-u05-filtered-count.md)
- [U6: `evenjoin.explain` described a rewritten join](bug-03-u06-explain-of-rewritten-join.md)
- [V1: `verify` approved changed text](bug-03-v01-hash-of-text.md)
- [`verify` took values from folders above the table](bug-03-v02-folders-above-the-table.md)
- [`verify` converted all files by the first one's schema](bug-03-v03-first-file-decides.md)
- [`verify` failed on a column of the null type, and on other rare inputs](bug-03-v04-null-type.md)
- [`verify` ignored Spark's legacy calendar](bug-03-v05-legacy-calendar.md)
- [`join` filled in a column's default from another file's footer](bug-03-v06-column-default.md)
- [An append buried the table that an overwrite had set aside, or denied its own part](bug-04-append-beside-an-overwrite.md)
- [An append without a join read half of an interrupted commit](bug-04-append-copies-half-a-commit.md)
- [K44: steady losses failed a write without the plugin](bug-04-steady-losses.md)
- [Each stage waited anew for a machine that hung](bug-04-hung-machine-in-each-stage.md)
- [A fast worker read most of the stored bytes that a filter keeps](bug-04-bytes-that-a-filter-keeps.md)
- [K49: streamed joins with underestimated tables overran the heap](bug-04-underestimated-tables.md)
- [K70, K71 and K74: load that no plan can see](bug-04-load-after-the-join.md)
- [K72: a fast worker read most of a join that feeds Spark's operators](bug-04-readers-of-a-join.md)
- [Steady churn, and barely a majority](bug-04-churn-and-bare-majority.md)
- [The bound by available time cannot hold if fast workers leave](bug-04-bound-by-time.md)
- [The rerun of an append of what its table lacks did not finish it](bug-04-append-of-what-is-lacking.md)
- [A restored backup got the newer result deleted](bug-04-backup-passes-for-a-newer-result.md)
- [A batch's statements ignored the run id](bug-04-batch-ignores-the-run-id.md)
- [A checkpoint that had lost its empty folders ran its appends again](bug-04-checkpoint-without-empty-folders.md)
- [The choice `complete` took another partition's write](bug-04-complete-takes-the-wrong-write.md)
- [On an object store, two writes created one folder, and a part passed for a result](bug-04-create-on-an-object-store.md)
- [The copies on a dead disk went on counting](bug-04-dead-disk-counts.md)
- [A dead overwrite hid a later append from the catalog](bug-04-dropped-partition-hides-an-append.md)
- [A first try was refused for repeating an overwrite](bug-04-first-try-refused.md)
- [On an object store, an overwrite with a hidden read of its folder was applied twice](bug-04-hidden-own-input-on-a-store.md)
- [A failed look passed for an empty folder](bug-04-io-errors-taken-for-absence.md)
- [An append that differed only in a long seed was skipped](bug-04-long-seed-is-skipped.md)
- [A crash left the manifest among files of JSON or CSV](bug-04-manifest-among-text-files.md)
- [A missing day's write was skipped as a finished day's](bug-04-missing-day-through-a-dropped-table.md)
- [A retry wrote again after its table was moved](bug-04-moved-table.md)
- [A write through a partition's path committed half of an interrupted append](bug-04-part-read-through-another-path.md)
- [The retry of a refused job skipped the refused statement](bug-04-refused-repeat-is-skipped.md)
- [The retry of a write in Spark's default mode failed](bug-04-retry-in-default-mode.md)
- [A retry's query got the rows of a later step](bug-04-retry-reads-later-scratch-rows.md)
- [Sound retries were refused](bug-04-sound-retries-refused.md)
- [A stream that overwrites its own partitions could not restart](bug-04-stream-cannot-restart.md)
- [A stream's write was skipped as a retry](bug-04-stream-counts-as-a-retry.md)
- [A stream failed after Spark had been stopped and started again](bug-04-stream-after-a-stopped-spark.md)
- [A power cut in the write of a record blocked every retry](bug-04-unclosed-record.md)
- [An overwrite of partitions deleted what was committed to a partition's path](bug-04-write-to-a-partitions-path-is-lost.md)
- [A damaged copy of a block was never replaced](bug-04-damaged-copy-stays.md)
- [A reader with the jar lacked a partition's old rows, without an error](bug-04-displaced-partition-is-read.md)
- [The retry of an overwrite without rows left the old rows](bug-04-empty-overwrite-is-skipped.md)
- [A15: `EXPLAIN` of `CREATE TABLE AS` did not say whose write it is](bug-04-explain-of-create-table-as.md)
- [On an object store, the retry of a first `saveAsTable` always failed](bug-04-first-save-as-table-on-a-store.md)
- [A disk that failed for a moment took a file from a flat input](bug-04-flat-listing-loses-a-file.md)
- [A flat Hive table stayed unreadable after a crash between two renames](bug-04-hive-table-is-not-put-back.md)
- [K47: with the plugin, a short pause failed an ordinary job](bug-04-k47-pause-fails-a-job.md)
- [K58: the plugin of the wrong jar gave a linkage error](bug-04-k58-plugin-of-the-wrong-jar.md)
- [A coordinator that was paused for long did not get its name node back](bug-04-long-paused-coordinator.md)
- [K43 and K55: one loss failed joins that could have started over](bug-04-losses-that-failed-needlessly.md)
- [With the magic committer, a commit failed the writer of another partition](bug-04-magic-commit-aborts-a-neighbour.md)
- [An overwrite of a whole folder is refused for old files that it would have replaced](bug-04-overwrite-of-a-displaced-folder.md)
- [An overwrite of a path that is one object failed](bug-04-overwrite-of-one-object.md)
- [An overwrite of partitions stayed half done after another program's write](bug-04-overwrite-stays-half-done.md)
- [Of several small loads into a new folder, all but one failed](bug-04-parallel-first-loads.md)
- [A repeated overwrite of a join ran, where 0.3 promises an error](bug-04-repeated-overwrite-of-a-join.md)
- [K1: a retry lost rows by a command that Spark or a table format commits](bug-04-retry-loses-rows-by-a-command.md)
- [`saveAsTable` kept partitions that Spark's drop removes](bug-04-save-as-table-keeps-partitions.md)
- [The second version of Spark's file sources escaped two guards](bug-04-second-version-of-file-sources.md)
- [A query failed on a file that stock Spark skips](bug-04-skipped-file-was-read.md)
- [Small bugs of retries](bug-04-small-bugs-of-retries.md)
- [An overwrite that could not rename blamed another job](bug-04-failed-swap-blames-another-job.md)
- [A compared sum beside `first` was not exact, or changed the `first`](bug-04-sum-beside-first-was-not-exact.md)
- [A coordinator served from a replaced disk without catching up](bug-04-swapped-disk-votes.md)
- [After missed heartbeats, a job on one machine ended with code 56](bug-04-local-executor-ends-its-process.md)
- [Commits through a client's folder of 0.3 could be undone unnoticed](bug-04-old-client-folder-leaves-no-witness.md)
- [Times as pandas and Arrow store them](bug-04-times-of-other-writers.md)
- [The rerun of a killed batch took the dead one for running](bug-04-lease-outlasts-the-wait.md)
- [An integration test's JVM did not start, once in many runs](bug-04-forks-share-a-folder.md)
- [The harness counted a spare machine as a worker](bug-04-spare-machine-counted-as-a-worker.md)
- [A replaced coordinator locked running programs out of HDFS](bug-04-replaced-coordinator-refuses-tokens.md)
- [A node whose folder was replaced could not be stopped](bug-04-node-without-its-lock.md)
- [A file whose length the disk failed to tell was skipped](bug-04-file-listed-as-empty.md)
- [After an upgrade, a batch succeeded over a part of its append](bug-04-upgraded-rerun-over-a-part.md)
- [Five bugs that were still open after the last checks of 0.4](bug-04-last-finds.md)
- [A marker that the disk failed to delete turned a retry's check off](bug-04-marker-that-stayed.md)
- [A retry brought back a partition that was written by its path](bug-04-partition-written-by-its-path.md)
- [The loser of two overwrites blamed the file system](bug-04-loser-blames-the-file-system.md)
- [On Spark 3.5, a dynamic overwrite of a Delta partition of timestamps kept the old rows](bug-new-delta-3-shifts-partition-timestamps.md)
- [A late drop of an emptied partition hid a committed append](bug-new-late-drop-of-a-partition.md)
- [A small write lost its commit, or its second attempt, once it was planned again](bug-new-replanned-insert.md)
- [The retry of a `saveAsTable` that died after its commit did not define the table](bug-new-retry-of-save-as-table-after-its-commit.md)

## The runs

These are records and not decisions: every figure behind the docs, with its commit and seed.

- [The benchmarks of 0.1](runs/benchmarks-0.1.md): against the peers, and on up to 400 machines.
- [The new data path on one machine](runs/benchmarks-0.2.md): against 0.1 and the tuned peers, with the goals that it missed.
- [On separate machines](runs/cluster-0.2.md): against 0.1, the peers and the floor, on 32 and 200 machines, and with one lost.
- [The fault audits of 0.1](runs/audits-0.1.md): each run, and the 22 bugs that they found.
- [The fault audits of 0.2](runs/audits-0.2.md): SQL statements beside a stock Spark, and the final audit.
- [Trying 0.2 as a new user](runs/new-users-0.2.md): a notebook, a pipeline on YARN, a clone on two cores, and dbt.
- [What the fixes after 0.2.0 cost](runs/cost-of-the-fixes.md): the main job, against 0.2.0.
- [What the changes since `4dc6c761` cost](runs/cost-since-4dc6c761.md): the main job, INT96 and CSV.
- [The seeds that had failed, and random batches with a metastore](runs/replays.md).
- [The main job on other writers' tables](runs/other-writers.md): pyarrow, Polars and PyIceberg.
- [The check of the last changes of 0.3](runs/checks-0.3.md): random files, programs under a run id, and failing executors.
- [Every promise, checked from outside](runs/promise-check.md): the fixed list, and the verdicts under faults.
- [Claims and the other new paths under faults](runs/new-paths-under-faults.md)
- [Keys first and wide rows, timed against 4dc6c761 and the peers](runs/keys-first-and-wide-rows.md)
- [TPC-H and TPC-DS with whole statements](runs/tpc-with-whole-statements.md)
- [Logs on separate machines](runs/logs-on-clusters.md)
- [All 25 statements of the night](runs/the-whole-night.md)
- [Version 0.3 on clusters, and the full-size job on 400 machines](runs/the-full-size.md)
- [Version 0.2 in summary: speed and faults](runs/summary-0.2.md)
- [Streamed joins and copied chunks, each by itself and against 4dc6c761 and the peers](runs/streamed-joins-and-copied-chunks.md)
- [The benchmarks of 0.3 on one machine](runs/benchmarks-0.3.md): logs, narrow tables and the night, with each goal beside its figure.
- [The fuzzers' last runs before 0.4](runs/fuzzers-0.4.md)
- [An independent check of thinned chunks](runs/check-thinned-chunks.md)
- [An independent check of ranks and conditions on hot keys](runs/check-bands.md)
- [An independent check of run ids](runs/check-run-ids.md)
- [A check of the job's start, local blocks, the second round and early fetching](runs/check-faults.md)
