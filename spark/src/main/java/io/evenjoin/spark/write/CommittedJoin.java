package io.evenjoin.spark.write;

import io.evenjoin.spark.JoinOutcome;
import io.evenjoin.spark.JoinProgress;
import io.evenjoin.spark.PlannedJoin;
import io.evenjoin.spark.size.BoundedJoin;
import io.evenjoin.spark.watch.Gate;
import io.evenjoin.spark.watch.Watchdog;
import io.evenjoin.storage.commit.Admission;
import io.evenjoin.storage.commit.CommitStep;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.Destination;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.Job;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.parquet.DataFile;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** The main job: a join whose result is durably committed, or else an error and no result. */
public final class CommittedJoin {
    private static final double DONE_BEFORE_COMMIT = 0.97;

    private final SparkSession spark;
    private final Output output;
    private final IfExists ifExists;
    private final Job job;
    private final SizeLimit limit;
    private final Supplier<PlannedJoin> planner;
    private final JoinProgress progress;

    private CommittedJoin(
            SparkSession spark,
            Supplier<PlannedJoin> planner,
            InputFiles inputs,
            Output output,
            WriteRequest request,
            JoinProgress progress) {
        this.spark = spark;
        this.output = output;
        this.ifExists = request.overwrite() ? IfExists.OVERWRITE : IfExists.KEEP;
        this.limit = request.limit();
        this.planner = planner;
        this.progress = progress;
        output.requireApartFrom(inputs.roots());
        if (request.overwrite()) {
            // An input's folder may hold links to the files that are about to be replaced.
            output.requireApartFrom(inputs.files());
        }
        this.job = inputs.describe(request);
    }

    /**
     * Stops early if the thread is interrupted or Spark is stopped, unless the commit is under way.
     *
     * @param joined as {@link PlannedJoin#of} takes it
     * @throws io.evenjoin.core.error.EvenJoinException for every failure; only COMMIT_UNKNOWN may leave a result
     */
    public static Committed run(Dataset<Row> joined, WriteRequest request, JoinProgress progress) {
        return run(joined, folder(joined.sparkSession(), request), request, progress);
    }

    /** The same for any output, which the request then only names. */
    public static Committed run(Dataset<Row> joined, Output output, WriteRequest request, JoinProgress progress) {
        return new CommittedJoin(
                        joined.sparkSession(),
                        () -> PlannedJoin.of(joined),
                        InputFiles.of(joined),
                        output,
                        request,
                        progress)
                .run();
    }

    /** The same for a join that Spark has planned. */
    public static Committed run(
            SparkSession spark, PlannedJoin join, InputFiles inputs, WriteRequest request, JoinProgress progress) {
        return new CommittedJoin(spark, () -> join, inputs, folder(spark, request), request, progress).run();
    }

    /** Throws what {@link #run} would throw for an output that it may not write. */
    public static void checkOutput(Dataset<Row> joined, Output output, WriteRequest request) {
        checkOutput(joined.sparkSession(), InputFiles.of(joined), output, request);
    }

    public static void checkOutput(SparkSession spark, InputFiles inputs, WriteRequest request) {
        checkOutput(spark, inputs, folder(spark, request), request);
    }

    /** The Parquet folder that the request names. */
    public static Output folder(SparkSession spark, WriteRequest request) {
        return Destination.of(spark.sessionState().newHadoopConf(), request.out());
    }

    private static void checkOutput(SparkSession spark, InputFiles inputs, Output output, WriteRequest request) {
        CommittedJoin join = new CommittedJoin(spark, null, inputs, output, request, JoinProgress.NONE);
        join.output.requireAdmissible(join.job, join.ifExists);
    }

    private Committed run() {
        try (Watchdog watchdog = Watchdog.forWriting(spark, output)) {
            return watchdog.watch(progress, gate -> attempt(watchdog, gate));
        }
    }

    private Committed attempt(Watchdog watchdog, Gate<Committed> gate) {
        Admission admission = output.admit(job, ifExists);
        if (admission instanceof Committed earlier) {
            return earlier;
        }
        try (PendingCommit commit = (PendingCommit) admission) {
            PlannedJoin flat = planner.get();
            PlannedJoin join = job.options().containsKey(WriteRequest.PACKED) ? flat.packed() : flat;
            StagedSinks sinks = new StagedSinks(commit.staging(), ResultFormat.of(join, job.options(), commit::adopt));
            watchdog.awaitWorkers();
            BoundedJoin bounded = new BoundedJoin(spark.sparkContext(), join, limit.at(output), limit.refusal());
            JoinOutcome<? extends List<DataFile>> outcome =
                    bounded.run(MergedKeys.before(sinks, join.mergedKeys()), progress);
            progress.update("commit", DONE_BEFORE_COMMIT);
            List<DataFile> written =
                    outcome.receipts().stream().flatMap(List::stream).toList();
            List<DataFile> files = sinks.complete(written);
            return gate.guard(() -> commit.publish(files, outcome.report(), step -> reach(step, gate)));
        }
    }

    private void reach(CommitStep step, Gate<?> gate) {
        progress.update("commit: " + step.label(), step == CommitStep.PUBLISHED ? 1 : DONE_BEFORE_COMMIT);
        if (step == CommitStep.CHECKED) {
            gate.pass();
        }
    }
}
