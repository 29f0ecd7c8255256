package io.evenjoin.spark.write;

import io.evenjoin.spark.JoinOutcome;
import io.evenjoin.spark.JoinProgress;
import io.evenjoin.spark.PlannedJoin;
import io.evenjoin.spark.size.BoundedJoin;
import io.evenjoin.spark.watch.Gate;
import io.evenjoin.spark.watch.Watchdog;
import io.evenjoin.storage.commit.Admission;
import io.evenjoin.storage.commit.Commit;
import io.evenjoin.storage.commit.CommitStep;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.Destination;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.Job;
import io.evenjoin.storage.parquet.DataFile;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** The main job: a join whose result is durably committed as a Parquet folder, or else an error and no result. */
public final class CommittedJoin {
    private static final double DONE_BEFORE_COMMIT = 0.97;

    private final SparkSession spark;
    private final Destination destination;
    private final IfExists ifExists;
    private final Job job;
    private final SizeLimit limit;
    private final Supplier<PlannedJoin> planner;
    private final JoinProgress progress;

    private CommittedJoin(
            SparkSession spark,
            Supplier<PlannedJoin> planner,
            InputFiles inputs,
            WriteRequest request,
            JoinProgress progress) {
        this.spark = spark;
        this.destination = Destination.of(spark.sessionState().newHadoopConf(), request.out());
        this.ifExists = request.overwrite() ? IfExists.OVERWRITE : IfExists.KEEP;
        this.limit = request.limit();
        this.planner = planner;
        this.progress = progress;
        destination.requireApartFrom(inputs.roots());
        if (request.overwrite()) {
            // An input's folder may hold links to the files that are about to be replaced.
            destination.requireApartFrom(inputs.files());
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
        return new CommittedJoin(
                        joined.sparkSession(), () -> PlannedJoin.of(joined), InputFiles.of(joined), request, progress)
                .run();
    }

    /** The same for a join that Spark has planned. */
    public static Committed run(
            SparkSession spark, PlannedJoin join, InputFiles inputs, WriteRequest request, JoinProgress progress) {
        return new CommittedJoin(spark, () -> join, inputs, request, progress).run();
    }

    /** Throws what {@link #run} would throw for an output that it may not write. */
    public static void checkOutput(Dataset<Row> joined, WriteRequest request) {
        checkOutput(joined.sparkSession(), InputFiles.of(joined), request);
    }

    public static void checkOutput(SparkSession spark, InputFiles inputs, WriteRequest request) {
        CommittedJoin join = new CommittedJoin(spark, null, inputs, request, JoinProgress.NONE);
        join.destination.requireAdmissible(join.job, join.ifExists);
    }

    private Committed run() {
        try (Watchdog watchdog = Watchdog.forWriting(spark, destination)) {
            return watchdog.watch(progress, gate -> attempt(watchdog, gate));
        }
    }

    private Committed attempt(Watchdog watchdog, Gate<Committed> gate) {
        Admission admission = destination.admit(job, ifExists);
        if (admission instanceof Committed earlier) {
            return earlier;
        }
        try (Commit commit = (Commit) admission) {
            PlannedJoin flat = planner.get();
            PlannedJoin join = job.options().containsKey(WriteRequest.PACKED) ? flat.packed() : flat;
            StagedSinks sinks = new StagedSinks(commit.staging(), ResultFormat.of(join, job.options()));
            watchdog.awaitWorkers();
            BoundedJoin bounded = new BoundedJoin(spark.sparkContext(), join, limit.at(destination), limit.refusal());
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
