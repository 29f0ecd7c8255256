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

- [Each executor counts its own load](counted-load.md): a rule of placement that waits for no listener.
- [A load cap that rises with the idle cores](rising-cap.md): the present rule, and why fast machines took 1.65 times the average.
- [Two tasks a core](packed-tasks.md): where a cluster's time goes, few files, and tasks that keep their finished units.
- [What a lost machine costs](lost-machine.md): noticing it cost far more than running its mappers again.
- [Routing in two passes](two-pass-routing.md): on thousands of cores, a bucket gets one block from each machine.
- [The load cap](load-cap.md): Spark schedules as usual, and a task declines to run on an executor that it would overload.
- [The load bound for any input](load-bound.md): a task hands back what is over its budget, and every size is in bytes too.
- [Task placement in 0.1](placement.md): tasks were pinned to workers. The load cap has replaced most of this.
- [From 16 workers to 400](scale.md): each shuffle block has a fixed cost, and some machine is always failing.
- [The customer's job, on 250 machines](full-size.md): the run at five eighths of the size, calm and under faults; its rehearsal, and what would have broken.
- [Many hot keys on many workers](many-hot-keys.md): how shuffle bytes and shuffle blocks are bounded, and where they cannot be.

## Giant keys

- [Band joins](band-join.md): under a time window, a hot key is sorted and partitioned by range.
- [As-of joins](as-of-join.md): each left row is in one tile, and `row_number() = 1` is rewritten only where the data allows.
- [Windows in any spelling](window-spellings.md): the band need only be implied by the condition, which still decides.
- [Refusing a result that is too large](refusal.md): only on exact counts or a lower bound, never on an estimate.
- [Predicting a result's size](prediction.md): samples of the real rows go through the real join and writer.
- [Packed results](packed.md): a product is stored as its two sides, with each row once.
- [Aggregates over a join](reports.md): counts and sums are computed without making the pairs.

## Speed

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

## Faults

- [Sides that are computed again](repeatable-sides.md): unordered input is sorted, and a rerun is compared in every byte; a query that is evaluated twice keeps its order.
- [Surviving faults](surviving-faults.md): the failure detector, timeouts, hung disks, and the error for too few machines.
- [Broken links and slow machines](broken-links.md): shuffle blocks are fetched through a proxy where a link is broken.
- [A broken link to a data node](data-node-links.md): a probe, and not a time-out, ends the wait of a read or a write.
- [Quick recovery as a plugin](resilience-plugin.md): it excludes executors inside Spark's scheduler; a damaged block is a failed fetch.
- [Failovers and restarts](late-bugs.md): a frozen name node, a false lack of space, a stray executor and a deposed master.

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

## Where it runs

- [The command line on the user's cluster](own-cluster.md): our Spark with the site's settings; YARN's cluster mode, Kerberos, and a folder on S3.
- [Executors that come late](elastic.md): a join is planned for the cluster that it wants, and Spark asks for it.
- [The wheel](wheel.md): it borrows Spark from PySpark, and adds to a site's settings.

## The cluster launcher

- [Executors on small workers](cluster-startup.md): jobs take turns, and executors start from a class-data archive.
- [What a job on a cluster pays for besides the join](cluster-costs.md): planning while executors start, larger packets and larger buckets.
- [Recovering a coordinator](cluster-catch-up.md): one with an old or empty disk copies what it lacks before it may vote.

## The layout of the code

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
- [Benchmarking fairly](peers.md): how each peer was tuned, and how each answer is checked.

## The runs

These are records and not decisions: every figure behind the docs, with its commit and seed.

- [The benchmarks of 0.1](runs/benchmarks-0.1.md): against the peers, and on up to 400 machines.
- [The new data path on one machine](runs/benchmarks-0.2.md): against 0.1 and the tuned peers, with the goals that it missed.
- [On separate machines](runs/cluster-0.2.md): against 0.1, the peers and the floor, on 32 and 200 machines, and with one lost.
- [The fault audits of 0.1](runs/audits-0.1.md): each run, and the 22 bugs that they found.
- [The fault audits of 0.2](runs/audits-0.2.md): SQL statements beside a stock Spark, and the final audit.
- [Trying 0.2 as a new user](runs/new-users-0.2.md): a notebook, a pipeline on YARN, a clone on two cores, and dbt.
