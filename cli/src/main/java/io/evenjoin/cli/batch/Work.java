package io.evenjoin.cli.batch;

import io.evenjoin.cli.join.JoinSummary;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.script.Footprint;
import io.evenjoin.spark.script.LineRecord;
import io.evenjoin.spark.write.StagedJoin;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What one line of a batch does: {@link JoinLineWork} or {@link StatementWork}. The batch calls {@link #plan},
 * {@link #begin} and {@link #run}, in that order.
 */
interface Work {
    /**
     * @param join the summary of its join; empty if it ran none, or if Spark ran the statement
     * @param alreadyThere whether an earlier run did the work
     */
    record Outcome(Optional<JoinSummary> join, boolean alreadyThere) {}

    /** The folder or table that it changes. */
    String out();

    /** What it reads and writes, as far as is known yet. */
    Footprint footprint();

    /** Tries to complete the {@link #footprint} from the tables as they are now. Returns whether it is complete. */
    default boolean analyse() {
        return true;
    }

    LineRecord record();

    /** Whether the checkpoint says that an earlier run did the work. */
    default boolean isRecorded() {
        return false;
    }

    /** Whether it only changes the catalog, and so takes no time. */
    boolean changesOnlyCatalog();

    /** Whether an earlier run did the work, as far as is known yet. */
    boolean wasCommitted();

    /** The join that it will run, once it is planned. */
    Optional<JoinWork> join();

    /** Why it has no such join. */
    String whyNoJoin();

    /** Makes every check that reads no row. It changes nothing, and a second call plans anew. */
    void plan();

    /** Settles what an earlier run left undecided. It is called before any of its files is written. */
    void begin();

    Outcome run(JoinProgress progress, AtomicReference<StagedJoin> staged) throws Exception;
}
