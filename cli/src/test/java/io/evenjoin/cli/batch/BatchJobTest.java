package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.script.Footprint;
import io.evenjoin.spark.script.LineRecord;
import io.evenjoin.spark.write.StagedJoin;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class BatchJobTest {
    private final BatchJob earlier = new BatchJob(1, new NoWork(), false);

    @Test
    void beginsOnceTheJobThatItWaitsForIsCommitted() {
        start(earlier);
        earlier.run(Optional.empty(), Clock.systemUTC());

        assertThat(beginAfter(earlier).error()).isEmpty();
    }

    /** An unexpected error in a shared join ends its thread, and leaves its jobs without an outcome. */
    @Test
    void failsIfTheJobThatItWaitsForNeverEnded() {
        start(earlier);

        assertThat(beginAfter(earlier).error().map(EvenJoinException::code)).contains(ErrorCode.JOB_FAILED);
    }

    private static void start(BatchJob job) {
        job.start(BatchPlan.of(List.of(job)).get(0), Instant.now());
    }

    private static BatchJob beginAfter(BatchJob awaited) {
        BatchJob job = new BatchJob(2, new NoWork(), false);
        job.waitFor(List.of(awaited));
        return job.begin();
    }

    private record NoWork() implements Work {
        @Override
        public String out() {
            return "table";
        }

        @Override
        public Footprint footprint() {
            throw new UnsupportedOperationException();
        }

        @Override
        public LineRecord record() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean changesOnlyCatalog() {
            return false;
        }

        @Override
        public boolean wasCommitted() {
            return false;
        }

        @Override
        public Optional<JoinWork> join() {
            return Optional.empty();
        }

        @Override
        public String whyNoJoin() {
            return "it has none";
        }

        @Override
        public void plan() {}

        @Override
        public void begin() {}

        @Override
        public Outcome run(JoinProgress progress, AtomicReference<StagedJoin> staged) {
            return new Outcome(Optional.empty(), false);
        }
    }
}
