package io.evenjoin.spark.settings;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.internal.SQLConf;

/** Every session setting, declared once. */
public enum Setting {
    MODE(
            "mode",
            "auto",
            "Which equi-joins of plain SQL are ours: auto for those that we expect to win, always or never."),
    MIN_JOIN_BYTES(
            "minJoinBytes",
            "33554432",
            "Under auto, a join that feeds our write is ours if its sides have this many bytes together."),
    MIN_PAIRS(
            "minPairs",
            "20000000",
            "Under auto, no skewed key or product with fewer pairs makes a join ours. An input row counts as 16 pairs."),
    WHOLE_STATEMENTS(
            "wholeStatements",
            "true",
            "Whether a write uses evenjoin's writer even if aggregates, windows, sorts"
                    + " or other operators follow its large join, and evenjoin runs every large join under a write."),
    MERGE_FILES(
            "mergeFiles",
            "true",
            "Whether a last coalesce, or a repartition or REBALANCE by the partition columns,"
                    + " concatenates the join's files in place of a shuffle of its rows."),
    CHAINS(
            "chains",
            "auto",
            "With auto, a join hands the next one columns, evenjoin's reader reads a union, and the join of a written chain that"
                    + " multiplies rows goes last. With always, joins trade places wherever they may. The third value is off."),
    LESS_AFTER_JOIN(
            "lessAfterJoin",
            "true",
            "Whether a written explode runs on the rows of one side, count(DISTINCT) drops duplicates before the pairs are made,"
                    + " and a written ORDER BY takes its ranges from a sample of the join."),
    /**
     * With fail, no statement loses promises 2 and 4 unnoticed. It is not the default because it refuses writes that work
     * in a stock Spark, such as those of CSV. Set it in jobs that rely on the commit. See journal/any-plan-under-the-write.md.
     */
    ON_WRITE_FALLBACK(
            "onWriteFallback",
            "warn",
            "What a statement does if it writes a query with a join, and cannot use evenjoin's"
                    + " commit: warn in the log if the join is large, or fail before it runs."),
    // The values explain a skew. They are off because a log or a manifest may have readers who may not read the keys.
    // Turn them on
    // where it has none: journal/bug-03-k32-hot-keys-values.md.
    SHOWN_KEYS(
            "shownKeys",
            "0",
            "How many hot keys Spark's SQL tab and event log show by value. Above 0, a manifest has the values of all."),
    DELTA_ENCODINGS(
            "deltaEncodings",
            "true",
            "Whether a result may have Parquet's delta encodings; false keeps to plain values and dictionaries,"
                    + " for pyarrow's read_dictionary and for old readers."),
    /**
     * Any value but the default gains a rerun that goes on instead of failing; there is no gain to measure. It is off
     * because only the user knows whether this is the same load or the next, and a wrong guess loses or doubles rows.
     * Set it for the one run after that error. See journal/rerun-or-next-load.md.
     */
    AMBIGUOUS_RERUN(
            "ambiguousRerun",
            "fail",
            "What a statement does if it could be a retry or a new load:"
                    + " fail; complete the earlier run instead; replace its rows; or keep them and go on."),
    /**
     * Gains about 0.4 s of listing for 1,000 local partitions. It is off because a query may then get a part of a write
     * without an error. Turn it on to look at what an interrupted write has left. See
     * journal/bug-w21-reader-sees-part-of-a-write.md.
     */
    READ_INCOMPLETE(
            "readIncomplete",
            "false",
            "Whether a query reads a plain folder as Spark lists it, even if that has only a part of one of our writes."),
    /**
     * Gains the extension on a vendor's Spark; no gain was measured, as we have tried none. It is off because our check
     * at start cannot see a method that behaves differently there. Turn it on for a trial whose results you compare
     * with Spark's. See journal/spark-versions.md.
     */
    ALLOW_VENDOR_SPARK(
            "allowVendorSpark",
            "false",
            "Whether the extension runs on a vendor's build of Spark, if that has all that we link against. Read when Spark starts."),
    /** See journal/copied-chunks.md. */
    COPY_CHUNKS(
            "copyChunks",
            "auto",
            "Whether a streamed join, or one that reads its keys first, takes rows straight from the input's Parquet column chunks"
                    + " without decoding them: auto where that pays, always or never. Chunks that are copied whole keep their codec unless the write names one."),
    /** See journal/price-of-a-byte.md and journal/high-bytes.md. */
    SMALLEST_ENCODINGS(
            "smallestEncodings",
            "auto",
            "Whether the writer spends more time to make the result smaller: auto unless the result is on a local disk, always or never."),
    /** See journal/page-indexes.md. */
    PAGE_INDEXES("pageIndexes", "true", "Whether a result's files have Parquet's page indexes."),
    NESTED_LEAVES(
            "nestedLeaves",
            "true",
            "Whether evenjoin reads, shuffles and writes structs, arrays and maps as their leaf columns; false leaves"
                    + " them to Spark's reader."),
    BATCH_ROWS("batchRows", "4096", "The most rows in a scanned batch, a frame of the shuffle or a list of pairs."),
    MIN_TASK_ROWS("minTaskRows", "4096", "Work is never cut smaller than this, and no smaller key is hot."),
    /**
     * At 1,000,000, small joins beside a giant one took 2.4 to 3.4 s instead of 28 to 35 s. It is off because it makes
     * more and smaller files; what it costs the giant was not measured. Turn it on where many users share one
     * application. See journal/shared-joins.md.
     */
    MAX_TASK_ROWS(
            "maxTaskRows",
            "0",
            "About the most rows for one task, so that other users of the application get its core soon; 0 is no limit."
                    + " It makes more and smaller files."),
    /**
     * False spares the driver a call for each unit. Fixed lists leave more cores idle, and wait for a slow worker: a job of 84 s
     * took 207 s. See journal/workers-claim-units.md.
     */
    CLAIM_UNITS(
            "claimUnits",
            "true",
            "Whether the tasks of a write ask the driver for one unit of work after another. If not, each gets a fixed list."),
    /** See journal/slow-scan-tasks.md. */
    SPECULATION(
            "speculation",
            "true",
            "Whether a query with a join runs its overdue and hung tasks again on another machine, even without spark.speculation. If false, only tasks that claim units are repeated."),
    /** See journal/hung-tasks.md. */
    HANG_SECONDS(
            "hangSeconds",
            "20",
            "How long a task or its copy runs, at least, before it is taken to hang and another machine runs it too. A join fails once most executors have moved no row for 180 times as long."),
    /** See journal/silent-workers.md. */
    SILENCE_SECONDS(
            "silenceSeconds",
            "10",
            "How long a join without the plugin waits, at least, for an executor that does not answer; 0 leaves that to Spark."),
    RESUME(
            "resume",
            "auto",
            "Whether a write records its finished work, so that a rerun after a crash does only the rest: auto once a join of"
                    + " five million rows has run for ten seconds, always, or off."),
    WAVES(
            "waves",
            "auto",
            "In how many parts a write shuffles its keys. Each scans the tables again, and needs only its part of the local"
                    + " disks. With auto, it takes as many as the free space requires."),
    LOCAL_DISK_BYTES(
            "localDiskBytes",
            "0",
            "The most local disk that one executor may use for a shuffle, where a quota is lower than the free space; 0 is no such limit."),
    RUN_ID(
            "runId",
            "",
            "A scheduler's name for this run, the same in each retry. It names one write to each target. A retry completes that write,"
                    + " or does nothing if it has committed, even if the inputs have changed since. Other changes of rows are refused."),
    MAX_FAN_OUT("maxFanOut", "64", "The most sub-partitions that one side of a hot key is routed to in one round."),
    MAX_BUCKETS(
            "maxBuckets",
            "0",
            "The most buckets, rounded up to as many for each core; 0 is 4,096, or 4 a core if that is more."),
    HOST_SHUFFLE(
            "hostShuffle",
            "auto",
            "With auto, map tasks are sized by bytes, a bucket keeps the rows of the keys that it defers, and a join with very"
                    + " many shuffle blocks merges them by host in a second pass. With always, every shuffled join has that pass. The third value is off."),
    FOOTERS_ON_WORKERS(
            "footersOnWorkers",
            "auto",
            "Whether the workers read Parquet footers in place of the driver: auto for a table of over 2,000 files, always or off."),
    WHOLE_CHUNKS(
            "wholeChunks",
            "auto",
            "Whether evenjoin's reader fetches whole column chunks, several at once: auto on object stores, always or off."),
    REGROUP_SMALL_FILES(
            "regroupSmallFiles",
            "auto",
            "Whether a join's tasks leave their small shares of a partition to a further stage, which writes them as large files: auto for 16 tasks or more and for hundreds of partitions, always or off."),
    REPORTED_MATCH_BYTES(
            "reportedMatchBytes",
            "0",
            "The most bytes of bitmaps of matched rows that a stage returns to the driver; the rest go through a shuffle."
                    + " 0 is a 32nd of spark.driver.maxResultSize, and at most 32 MiB."),
    SAMPLE_STRIDE("sampleStride", "4", "The profile looks at one row in this many, or fewer in a large task."),
    KEYS_FIRST(
            "keysFirst",
            "auto",
            "Whether a join reads the keys first, and shuffles only the rows that may have a partner: auto where that"
                    + " pays, or never. With filter or bits it always does, in that form."),
    SHARED_TABLE(
            "sharedTable",
            "auto",
            "Whether each executor holds one side of a written join in memory, so that the other is not shuffled: auto"
                    + " where that pays, or never. With left or right it holds that side wherever it can."),
    MIN_PACKED_PAIRS("minPackedPairs", "1048576", "A packed result stores a smaller product as its pairs."),
    /**
     * Gains an explicit error where a job would wait or crawl: without a majority, running jobs of the command line
     * ended after 65 to 76 s. That was not measured in Spark SQL. It is off there because Spark's own jobs go on with
     * any number of executors. Turn it on for a cluster of fixed size, if a failure is better than a late result. See
     * journal/surviving-faults.md.
     */
    MIN_WORKERS(
            "minWorkers",
            "none",
            "The fewest workers that a join goes on with: a number, majority, or none. The command line's default is majority."),
    PLACEMENT_WAIT_SECONDS(
            "placementWaitSeconds",
            "auto",
            "How long a stage waits for executors that other jobs hold. With auto that is under 3 s, or 60 s if"
                    + " acceptUnevenLoad is false."),
    /**
     * False gains the plain bound on the load even if most workers come late or are held for a while. It is off because the
     * others idle meanwhile: a job of 112 s took 271 s, and one beside a long query failed. Turn it on where no worker may
     * get more than its plain share, such as of the shuffle's disk space. See journal/workers-are-places.md.
     */
    ACCEPT_UNEVEN_LOAD(
            "acceptUnevenLoad",
            "auto",
            "What a join does if most workers are missing or held by other jobs. With auto it goes on, and holds each"
                    + " worker to twice its share by available time. With false it waits for them, and fails if other jobs"
                    + " hold them for too long. With true it also gives up every bound once a stage has stalled for 3 s."),
    TIMEOUT_SECONDS(
            "timeoutSeconds",
            "60",
            "How long a join waits for the workers that minWorkers or acceptUnevenLoad=false asks for, and under"
                    + " minWorkers for input or name node;"
                    + " for input, once more for every 100 workers, and as long again as it has worked."),
    SHUFFLE_COMPRESSION(
            "shuffleCompression",
            "auto",
            "How evenjoin compresses shuffled rows: none, lz4 for their text, or zstd for all of them, which pays on networks"
                    + " under about 0.25 Gbit/s a core. Auto is lz4, except in local mode and where `spark.shuffle.compress` is true."),
    SEED(
            "seed",
            "0",
            "Seeds the hash of keys, to repeat a run whose report names its seed;"
                    + " 0 draws one for each write, and one for all other joins and for writes with `rand` or the like over the join."
                    + " That one is secret, and a report gives it as 0."),
    CORES("cores", "0", "How many tasks at once to plan for; 0 asks the cluster."),
    TASK_MEMORY_BYTES(
            "taskMemoryBytes", "0", "The memory that one task may use; 0 is its core's share of the executor's.");

    /** The keys of earlier releases that no longer have any effect. A program may still pass them. */
    public static final Set<String> REMOVED =
            Set.of("spark.evenjoin.evenWaves", "spark.evenjoin.mergeStatements", "spark.evenjoin.directTableReads");

    private final String key;
    private final String defaultValue;
    private final String meaning;

    Setting(String name, String defaultValue, String meaning) {
        this.key = "spark.evenjoin." + name;
        this.defaultValue = defaultValue;
        this.meaning = meaning;
    }

    public String key() {
        return key;
    }

    public String defaultValue() {
        return defaultValue;
    }

    public String meaning() {
        return meaning;
    }

    public String text(SQLConf conf) {
        return conf.getConfString(key, defaultValue);
    }

    public String choice(SQLConf conf, String... choices) {
        return Stream.of(choices)
                .filter(text(conf)::equalsIgnoreCase)
                .findAny()
                .orElseThrow(() -> new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        key + " is '" + text(conf) + "'.",
                        "Give it one of " + List.of(choices) + "."));
    }

    /** For use before Spark has started. */
    public Optional<String> given(Map<String, String> settings) {
        return Optional.ofNullable(settings.get(key));
    }

    public long number(SQLConf conf) {
        return parse(text(conf));
    }

    public Duration seconds(SQLConf conf) {
        return Duration.ofSeconds(number(conf));
    }

    /** For use before Spark has started. */
    public long number(Map<String, String> settings) {
        return parse(settings.getOrDefault(key, defaultValue));
    }

    public long parse(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, key + " is '" + text + "'.", "Give it a whole number.", e);
        }
    }
}
