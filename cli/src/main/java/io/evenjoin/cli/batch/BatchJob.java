package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cli.join.JoinJob;
import io.evenjoin.cli.join.JoinSummary;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.write.WriteRequest;
import java.util.Optional;

/** One job of a batch, and its state. One thread runs it, and any thread may read the state. */
final class BatchJob {
    sealed interface State {}

    record Waiting() implements State {}

    record Running(String stage) implements State {}

    record Done(JoinSummary summary) implements State {}

    record Failed(EvenJoinException error) implements State {}

    private final int line;
    private final JoinJob job;
    private final boolean wasCommitted;
    private volatile State state = new Waiting();
    private volatile double fractionDone;

    /** A job that is already committed is only confirmed, even if its line says {@code --overwrite}. */
    BatchJob(int line, JoinJob job) {
        Optional<JoinJob> confirmation = job.ifCommitted();
        this.line = line;
        this.job = confirmation.orElse(job);
        wasCommitted = confirmation.isPresent();
    }

    int line() {
        return line;
    }

    WriteRequest request() {
        return job.request();
    }

    State state() {
        return state;
    }

    /** Whether the result was committed before this batch began. */
    boolean wasCommitted() {
        return wasCommitted;
    }

    void run() {
        state = new Running("start");
        try {
            end(new Done(job.runToTheEnd(this::advance)));
        } catch (Exception | Error failure) {
            end(new Failed(JobFailures.of(failure)));
        }
    }

    private synchronized void end(State outcome) {
        fractionDone = outcome instanceof Done ? 1 : fractionDone;
        state = outcome;
    }

    /** Records progress. A late update from a thread of a failed job must not mark it as running again. */
    private synchronized void advance(String stage, double fraction) {
        if (state instanceof Running) {
            state = new Running(stage);
            fractionDone = fraction;
        }
    }

    Optional<EvenJoinException> error() {
        return state instanceof Failed failed ? Optional.of(failed.error()) : Optional.empty();
    }

    /** Whether the job never started, or failed in a way that the loss of its application would explain. */
    boolean needsResubmitting() {
        return state instanceof Waiting
                || error().filter(error -> error.code() == ErrorCode.JOB_FAILED).isPresent();
    }

    /** The job's work. A job that was already committed counts for none, and a failed one has none left. */
    WorkEstimate work(int cores) {
        WorkEstimate work =
                wasCommitted ? WorkEstimate.NONE : WorkEstimate.ofJob(job.inputBytes(), cores, fractionDone);
        return state instanceof Failed ? new WorkEstimate(work.doneBytes(), 0) : work;
    }

    String describe() {
        State now = state;
        String prefix = "line " + line + ": ";
        if (now instanceof Done done) {
            return prefix + done.summary().sentence();
        }
        if (now instanceof Failed failed) {
            return prefix + "FAILED. " + failed.error().problem() + " "
                    + failed.error().remedy();
        }
        return prefix
                + (now instanceof Running running
                        ? "%d%% %s, for %s"
                                .formatted(
                                        (int) (100 * fractionDone),
                                        running.stage(),
                                        request().out())
                        : "waiting");
    }

    JsonSummary json() {
        JsonSummary summary = state instanceof Done done
                ? done.summary().brief()
                : error().map(JsonSummary::of).orElseGet(() -> JsonSummary.withStatus("not started"));
        return summary.with("out", request().out()).with("line", line);
    }
}
