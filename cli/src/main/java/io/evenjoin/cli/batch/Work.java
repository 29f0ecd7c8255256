package io.evenjoin.cli.batch;

import io.evenjoin.cli.join.JoinSummary;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.script.Footprint;
import io.evenjoin.spark.write.StagedJoin;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What one line of a batch does: {@link JoinWork} or {@link StatementWork}. The batch calls {@link #plan},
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

    Footprint footprint();

    /** Whether it only changes the catalog, and so takes no time. */
    boolean changesOnlyCatalog();

    /** Whether an earlier run did the work, as far as is known yet. */
    boolean wasCommitted();

    /** The join that it will run, once it is planned. */
    Optional<JoinWork> join();

    /** Why it has no such join. */
    String whyNoJoin();

    /** Makes every check that reads no row. It changes nothing. */
    void plan();

    /** Records that the work has begun. It is called before any of its files is written, even by a shared join. */
    void begin();

    Outcome run(JoinProgress progress, AtomicReference<StagedJoin> staged) throws Exception;
}
