package io.evenjoin.spark.size;

import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.size.Refusal;
import io.evenjoin.core.size.ResultLimit;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.core.size.TileSizeEstimator;
import io.evenjoin.spark.execution.JoinOutcome;
import io.evenjoin.spark.execution.JoinRun;
import io.evenjoin.spark.execution.SinkFactory;
import io.evenjoin.spark.operator.PlannedJoin;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.SparkContext;

/**
 * Runs a join, and refuses it as soon as it is certain to be too large. An estimate only decides whether to look closer.
 *
 * <pre>
 *   profile --&gt; near the ResultLimit? --no--------------------------&gt; join --+--&gt; more rows than the limit (RowLimitCheck)
 *                     | yes                                        ^      +--&gt; it has filled the disk (FreeSpaceCheck)
 *                     +--&gt; count the keys, weigh blocks --&gt; over? -+ no
 * </pre>
 */
public record BoundedJoin(
        SparkContext spark,
        PlannedJoin join,
        TileSizeEstimator scale,
        ResultLimit ceiling,
        FreeSpaceCheck room,
        Refusal refusal) {
    public <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress) {
        try (RowLimitCheck watch = new RowLimitCheck(spark, ceiling.maxRows());
                JoinRun run = join.newRun(room.measuring(watch.checking(progress)))) {
            Profile profile = run.profile();
            refuseInAdvance(run, profile);
            try {
                JoinOutcome<R> outcome = run.join(profile, ceiling.limitsRows() ? watch.counting(sinks) : sinks);
                watch.requireWithin(outcome.report().counts().stored());
                return outcome;
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                refuseFor(watch.breachBehind(failure).or(() -> room.breachBehind(failure)), run, run.hotKeys());
                throw failure;
            }
        }
    }

    /** Predicts once at most: now, or under a condition as soon as a routing shows how many pairs there are to test. */
    private void refuseInAdvance(JoinRun run, Profile profile) {
        Planner planner = run.planner(profile);
        if (ceiling.isThreatenedBy(planner, profile, scale.maxSideRows())) {
            refuseIfPredicted(run, profile);
            return;
        }
        AtomicBoolean predicted = new AtomicBoolean();
        run.watchPlannedPairs(pairs -> {
            if (ceiling.isThreatenedBy(planner, pairs) && !predicted.getAndSet(true)) {
                refuseIfPredicted(run, profile);
            }
        });
    }

    private void refuseIfPredicted(JoinRun run, Profile profile) {
        SizeForecast prediction = run.predict(profile, scale);
        refuseFor(
                room.confirm(ceiling, prediction).breachIn(prediction),
                run,
                prediction.forecast().hotKeys());
    }

    private void refuseFor(Optional<String> breach, JoinRun run, List<HotKey> hotKeys) {
        if (breach.isPresent()) {
            throw refusal.error(breach.get(), run.spec(), hotKeys);
        }
    }
}
