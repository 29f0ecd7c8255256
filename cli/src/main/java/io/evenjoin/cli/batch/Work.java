package io.evenjoin.cli.batch;

import io.evenjoin.cli.join.JoinSummary;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.script.Footprint;
import io.evenjoin.spark.write.StagedJoin;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** What one line of a batch does: {@link JoinWork} or {@link StatementWork}. The last three methods are called in their order. */
interface Work {
    /**
     * @param join empty if the line ran none of its own
     * @param alreadyThere whether an earlier run did the work
     */
    record Outcome(Optional<JoinSummary> join, boolean alreadyThere) {}

    /** The folder or table that it changes. */
    String out();

    Footprint footprint();

    /** Whether it only changes the catalog, and so takes no time. */
    boolean isDefinition();

    /** Whether it is known by now that an earlier run did the work. */
    boolean wasCommitted();

    /** The join that it will run, once it is planned. */
    Optional<JoinWork> join();

    /** Why it has no such join. */
    String whyNoJoin();

    /** Makes every check that reads no row. It changes nothing. */
    void plan();

    /** Comes before anything is written for it, by a shared join too. */
    void begin();

    Outcome run(JoinProgress progress, AtomicReference<StagedJoin> staged) throws Exception;
}
