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

    /** Returns what a later run must know, besides this plan, to do the rest. */
    FinishedWork finished(long seed, FinishedSplits splits, FinishedKeys keys);

    default boolean routesAllRows() {
        return false;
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

        @Override
        public FinishedWork finished(long seed, FinishedSplits splits, FinishedKeys keys) {
            return new FinishedWork(seed, Optional.empty(), Optional.empty(), splits, keys);
        }

        @Override
        public boolean routesAllRows() {
            return true;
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

        @Override
        public FinishedWork finished(long seed, FinishedSplits splits, FinishedKeys keys) {
            return new FinishedWork(seed, Optional.of(test), Optional.empty(), splits, keys);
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

        @Override
        public FinishedWork finished(long seed, FinishedSplits splits, FinishedKeys keys) {
            return new FinishedWork(seed, Optional.empty(), Optional.of(stream), splits, keys);
        }
    }
}
