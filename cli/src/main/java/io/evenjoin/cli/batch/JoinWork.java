package io.evenjoin.cli.batch;

import io.evenjoin.cli.join.JoinJob;
import io.evenjoin.cli.join.JoinSummary;
import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.script.Footprint;
import io.evenjoin.spark.sharing.JoinShape;
import io.evenjoin.spark.sharing.SharedWrite;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.StagedJoin;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import scala.util.Either;

/**
 * A join and its commit. If its result is already committed, it does not run again, even if its line says
 * {@code --overwrite}.
 */
final class JoinWork implements Work {
    private final Footprint footprint;
    private volatile JoinJob job;
    private volatile Optional<JoinJob> confirmation = Optional.empty();

    JoinWork(JoinJob job) {
        this.job = job;
        Stream<String> inputs = Stream.concat(
                Stream.of(job.request().left(), job.request().right()),
                job.source().files().roots().stream().map(Object::toString));
        footprint = new Footprint(inputs.map(JoinWork::withoutSnapshot).toList(), withoutSnapshot(out()));
    }

    @Override
    public String out() {
        return job.request().out();
    }

    @Override
    public Footprint footprint() {
        return footprint;
    }

    @Override
    public boolean changesOnlyCatalog() {
        return false;
    }

    @Override
    public boolean wasCommitted() {
        return confirmation.isPresent();
    }

    @Override
    public Optional<JoinWork> join() {
        return Optional.of(this);
    }

    @Override
    public String whyNoJoin() {
        return "";
    }

    @Override
    public void plan() {
        job.checkOutput();
        confirmation = job.ifCommitted();
    }

    @Override
    public void begin() {}

    @Override
    public Outcome run(JoinProgress progress, AtomicReference<StagedJoin> staged) throws Exception {
        JoinSummary summary = confirmation.orElse(job).runToTheEnd(progress, staged);
        return new Outcome(Optional.of(summary), summary.committed().alreadyThere());
    }

    long inputBytes() {
        return job.source().bytes();
    }

    /** Plans the join, and says why if it cannot be shared. If it runs by itself after all, it uses this plan. */
    Either<String, SharedWrite.Job> forSharing() {
        PlannedJoin planned = job.source().planner().get();
        job = job.withPlan(planned);
        CommittedJoin write = job.write();
        PlannedJoin join = write.asRequested(planned);
        return JoinShape.of(join).map(shape -> new SharedWrite.Job(write, join, shape));
    }

    private static String withoutSnapshot(String location) {
        return IcebergCatalog.holds(location) ? location.replaceFirst("@.*", "") : location;
    }
}
