package io.evenjoin.spark.size;

import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.size.Refusal;
import io.evenjoin.core.size.ResultLimit;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.core.size.TileSizeEstimator;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.spark.execution.JoinRun;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.execution.output.WorkRecord;
import io.evenjoin.spark.operator.PlannedJoin;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.apache.spark.SparkContext;

/**
 * Runs a join, and refuses it as soon as it is certain to be too large. An estimate only decides whether to look
 * closer.
 *
 * <pre>
 *   profile --> near the ResultLimit? --no-------------------------> join --+--> more rows than the limit (RowLimitCheck)
 *                     | yes                                       ^         +--> it has filled the disk (FreeSpaceCheck)
 *                     +--> count keys, join a sample --> over? ---+ no
 * </pre>
 */
public record BoundedJoin(
        SparkContext spark,
        PlannedJoin join,
        TileSizeEstimator tileSizes,
        ResultLimit limit,
        FreeSpaceCheck freeSpace,
        Refusal refusal) {
    public <R extends Serializable> JoinOutcome<R> run(
            SinkFactory<R> sinks, Optional<WorkRecord<R>> record, JoinProgress progress) {
        return run(sinks, record, progress, (spec, profile) -> {});
    }

    public <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress) {
        return run(sinks, Optional.empty(), progress);
    }

    /** @param check sees the profile before any row moves, and may throw */
    public <R extends Serializable> JoinOutcome<R> run(
            SinkFactory<R> sinks, JoinProgress progress, BiConsumer<JoinSpec, Profile> check) {
        return run(sinks, Optional.empty(), progress, check);
    }

    private <R extends Serializable> JoinOutcome<R> run(
            SinkFactory<R> sinks,
            Optional<WorkRecord<R>> record,
            JoinProgress progress,
            BiConsumer<JoinSpec, Profile> check) {
        try (RowLimitCheck rowLimit = new RowLimitCheck(spark, limit.maxRows());
                JoinRun run = join.newRun(
                        freeSpace.measuring(rowLimit.checking(progress)), record.flatMap(WorkRecord::earlier))) {
            Profile profile = run.profile();
            check.accept(run.spec(), profile);
            refuseInAdvance(run, profile);
            try {
                JoinOutcome<R> outcome = run.join(
                        profile, join.projection(), limit.limitsRows() ? rowLimit.counting(sinks) : sinks, record);
                rowLimit.requireWithin(outcome.report().counts().stored());
                return outcome;
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                refuseFor(rowLimit.explain(failure).or(() -> freeSpace.explain(failure)), run, run.hotKeys());
                throw failure;
            }
        }
    }

    /** Predicts once at most: now, or under a condition as soon as a routing shows how many pairs there are to test. */
    private void refuseInAdvance(JoinRun run, Profile profile) {
        if (!join.projection().keepsRows()) {
            // A filter may leave little of the largest join.
            return;
        }
        Planner planner = run.planner(profile);
        if (limit.isThreatenedBy(planner, profile, tileSizes.maxSideRows())) {
            refuseIfPredicted(run, profile);
            return;
        }
        AtomicBoolean predicted = new AtomicBoolean();
        run.onPlannedPairs(pairs -> {
            if (limit.isThreatenedBy(planner, pairs) && !predicted.getAndSet(true)) {
                refuseIfPredicted(run, profile);
            }
        });
    }

    private void refuseIfPredicted(JoinRun run, Profile profile) {
        SizeForecast prediction = run.predict(profile, tileSizes);
        refuseFor(
                freeSpace.confirm(limit, prediction).breachIn(prediction),
                run,
                prediction.forecast().hotKeys());
    }

    private void refuseFor(Optional<String> breach, JoinRun run, List<HotKey> hotKeys) {
        if (breach.isPresent()) {
            throw refusal.error(breach.get(), run.spec(), hotKeys);
        }
    }
}
