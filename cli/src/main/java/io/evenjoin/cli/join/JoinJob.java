package io.evenjoin.cli.join;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.InputFiles;
import io.evenjoin.spark.write.StagedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Baseline;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.store.ErasureCoding;
import io.evenjoin.storage.version.FileVersion;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;

/** A join that has passed every check that reads no row, and is ready to run. */
public final class JoinJob {
    /**
     * The join to run. It comes from the options of {@code join}, or from an SQL statement.
     *
     * @param output gives the folder or table that the request names
     * @param validation checks the inputs' rows before the join
     * @param precondition see {@link CommittedJoin}
     */
    public record Source(
            SparkSession spark,
            InputFiles files,
            long bytes,
            Supplier<PlannedJoin> planner,
            Supplier<Output> output,
            Consumer<JoinProgress> validation,
            Runnable precondition) {}

    private final Source source;
    private final WriteRequest request;
    private final Baseline baseline;
    private final JobMonitor monitor;
    private final Callable<JoinJob> preparation;

    /** @param preparation prepares the job anew, on the input as it is then */
    public JoinJob(
            Source source, WriteRequest request, Baseline baseline, JobMonitor monitor, Callable<JoinJob> preparation) {
        this.baseline = baseline;
        this.source = source;
        this.request = request;
        this.monitor = monitor;
        this.preparation = preparation;
    }

    public WriteRequest request() {
        return request;
    }

    public Source source() {
        return source;
    }

    /** Fails early if the destination cannot take the result. {@link #run} checks again. */
    public void checkOutput() {
        write().checkOutput();
    }

    /** If the result is already committed, gives a job that only confirms it and overwrites nothing. */
    public Optional<JoinJob> ifCommitted() {
        return write().isCommitted()
                ? Optional.of(new JoinJob(source, request.withoutOverwrite(), baseline, monitor, preparation))
                : Optional.empty();
    }

    /** Plans the join and reads its footers, which can be done while the executors start. */
    public JoinJob plannedAhead() {
        return plannedAhead(join -> join.projected().operator().openInputs());
    }

    /** Plans the join, and then takes a further step that its run would take. */
    JoinJob plannedAhead(Consumer<PlannedJoin> step) {
        try {
            PlannedJoin join = source.planner().get();
            step.accept(join);
            return withPlan(join);
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            // The run meets the same failure, and knows whether to wait, start over or give up.
            return this;
        }
    }

    /** The same job, whose first attempt uses this plan. Later attempts plan again. */
    public JoinJob withPlan(PlannedJoin join) {
        AtomicReference<PlannedJoin> ahead = new AtomicReference<>(join);
        Supplier<PlannedJoin> planner = () -> Objects.requireNonNullElseGet(ahead.getAndSet(null), source.planner());
        return new JoinJob(
                new Source(
                        source.spark(),
                        source.files(),
                        source.bytes(),
                        planner,
                        source.output(),
                        source.validation(),
                        source.precondition()),
                request,
                baseline,
                monitor,
                preparation);
    }

    /** Runs the job, and starts over if one of its input files is touched meanwhile. */
    public JoinSummary runToTheEnd(JoinProgress progress) throws Exception {
        return runToTheEnd(progress, new AtomicReference<>());
    }

    /** @param staged see {@link CommittedJoin#run(Supplier, JobMonitor, JoinProgress, AtomicReference)} */
    public JoinSummary runToTheEnd(JoinProgress progress, AtomicReference<StagedJoin> staged) throws Exception {
        JoinJob job = this;
        for (int restarts = 0; ; restarts++) {
            try {
                return job.run(progress, restarts == 0 ? staged : new AtomicReference<>());
            } catch (EvenJoinException failure) {
                if (restarts == FileVersion.MAX_RESTARTS || !FileVersion.mayBeOnlyTouched(failure)) {
                    throw failure;
                }
                progress.update("start over after " + failure.code(), 0);
                JoinJob anew = preparation.call();
                job = new JoinJob(anew.source, anew.request, baseline, monitor, preparation);
            }
        }
    }

    public CommittedJoin write() {
        return new CommittedJoin(source.spark(), source.files(), source.output().get(), request, source.precondition())
                .replacing(baseline);
    }

    /** Runs the job on the versions of its input files that it was prepared with. */
    JoinSummary run(JoinProgress progress) {
        return run(progress, new AtomicReference<>());
    }

    private JoinSummary run(JoinProgress progress, AtomicReference<StagedJoin> staged) {
        source.validation().accept(progress);
        AtomicReference<PlannedJoin> last = new AtomicReference<>();
        Supplier<PlannedJoin> planner = () -> {
            last.set(source.planner().get());
            return last.get();
        };
        Committed committed = write().run(planner, monitor, progress, staged);
        return new JoinSummary(
                committed,
                request.out(),
                Optional.of(request.out())
                        .filter(out -> out.startsWith("hdfs:"))
                        .flatMap(out -> ErasureCoding.warningFor(
                                new Path(out), source.spark().sessionState().newHadoopConf())),
                last.get() != null && last.get().projected().operator().testsEveryPair());
    }
}
