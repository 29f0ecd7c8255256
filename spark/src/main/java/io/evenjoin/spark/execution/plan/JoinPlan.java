package io.evenjoin.spark.execution.plan;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.progress.FinishedKeys;
import io.evenjoin.core.progress.FinishedSplits;
import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.StreamPlan;
import java.util.Optional;

/**
 * Which rows the first round's mappers route, and what they do with the others. The prediction, the run and the record
 * from which a later run resumes all read it. The rows that are routed take the same rounds under every plan.
 */
public sealed interface JoinPlan {
    /** Estimates the profile of the rows that are routed, without running a stage. */
    Profile routed(Profile all, Tuning tuning);

    KeysFirstReport forecast(Profile all);

    KeysFirstReport report(Both<Long> unroutedRows);

    /** Returns the record of this work, with what a later run must know of the plan to do the rest. */
    default FinishedWork finished(long seed, FinishedSplits splits, FinishedKeys keys) {
        return new FinishedWork(
                seed,
                this instanceof Tested tested ? Optional.of(tested.test) : Optional.empty(),
                this instanceof Streamed streamed ? Optional.of(streamed.stream) : Optional.empty(),
                splits,
                keys);
    }

    default boolean routesAllRows() {
        return this instanceof Shuffled;
    }

    /** Both sides are shuffled whole. */
    record Shuffled() implements JoinPlan {
        @Override
        public Profile routed(Profile all, Tuning tuning) {
            return all;
        }

        @Override
        public KeysFirstReport forecast(Profile all) {
            return KeysFirstReport.NONE;
        }

        @Override
        public KeysFirstReport report(Both<Long> unroutedRows) {
            return KeysFirstReport.NONE;
        }
    }

    /** The keys are read first, and only the rows that may have a partner are routed. */
    record Tested(KeysFirstPlan test) implements JoinPlan {
        @Override
        public Profile routed(Profile all, Tuning tuning) {
            return test.kept(all, Both.of(side -> null), tuning);
        }

        @Override
        public KeysFirstReport forecast(Profile all) {
            return test.forecast(all);
        }

        @Override
        public KeysFirstReport report(Both<Long> unroutedRows) {
            return test.report(unroutedRows);
        }
    }

    /** One side is streamed past a table of the other, and only the keys with many partners are routed. */
    record Streamed(StreamPlan stream, Profile routed, int workers) implements JoinPlan {
        @Override
        public Profile routed(Profile all, Tuning tuning) {
            return routed;
        }

        @Override
        public KeysFirstReport forecast(Profile all) {
            return report(Both.of(side -> all.rows().on(side) - routed.rows().on(side)));
        }

        @Override
        public KeysFirstReport report(Both<Long> unroutedRows) {
            return stream.report(unroutedRows);
        }
    }
}
