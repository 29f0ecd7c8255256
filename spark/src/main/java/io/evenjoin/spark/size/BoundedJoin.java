package io.evenjoin.spark.size;

import static io.evenjoin.core.report.Units.count;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.size.Ceiling;
import io.evenjoin.core.size.Prediction;
import io.evenjoin.core.size.Refusal;
import io.evenjoin.core.size.Scale;
import io.evenjoin.spark.JoinOutcome;
import io.evenjoin.spark.JoinProgress;
import io.evenjoin.spark.PlannedJoin;
import io.evenjoin.spark.SinkFactory;
import io.evenjoin.spark.run.JoinRun;
import java.io.Serializable;
import java.util.Optional;
import org.apache.spark.SparkContext;

/** Runs a join under a {@link Ceiling}: refuses it before any row moves if it can, and stops it later if it must. */
public record BoundedJoin(SparkContext spark, PlannedJoin join, Ceiling ceiling, Refusal refusal) {
    public <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress) {
        try (RowWatch watch = new RowWatch(spark, ceiling.maxRows());
                JoinRun run = join.newRun(watch.checking(progress))) {
            Profile profile = run.profile();
            Scale scale = join.scale();
            if (ceiling.isThreatenedBy(run.planner(profile), profile, scale.blockRows())) {
                refuseIfOver(run.predict(profile, scale));
            }
            return ceiling.limitsRows() ? watched(run, profile, watch.counting(sinks)) : run.join(profile, sinks);
        }
    }

    private void refuseIfOver(Prediction prediction) {
        Optional<String> breach = ceiling.breachIn(prediction);
        if (breach.isPresent()) {
            throw refusal.error(breach.get(), prediction.forecast().hotKeys());
        }
    }

    private <R extends Serializable> JoinOutcome<R> watched(JoinRun run, Profile profile, SinkFactory<R> sinks) {
        try {
            JoinOutcome<R> outcome = run.join(profile, sinks);
            RowWatch.requireWithin(ceiling.maxRows(), outcome.report().counts().stored());
            return outcome;
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            if (EvenJoinException.within(failure)
                    .filter(error -> error.code() == ErrorCode.RESULT_TOO_LARGE)
                    .isEmpty()) {
                throw failure;
            }
            throw refusal.error(
                    "The join was stopped when it passed the limit of %s rows.".formatted(count(ceiling.maxRows())),
                    join.forecast().hotKeys());
        }
    }
}
