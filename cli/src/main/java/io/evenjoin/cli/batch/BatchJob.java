package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.Summary;
import io.evenjoin.cli.join.JoinJob;
import io.evenjoin.cli.join.JoinSummary;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.watch.JobFailures;
import io.evenjoin.spark.write.WriteRequest;
import java.util.Optional;

/** One job of a batch. One thread runs it, and any may look at its state. */
final class BatchJob {
    sealed interface State {}

    record Waiting() implements State {}

    record Running(String stage, double fraction) implements State {}

    record Done(JoinSummary summary) implements State {}

    record Failed(EvenJoinException error) implements State {}

    private final int line;
    private final JoinJob job;
    private volatile State state = new Waiting();

    BatchJob(int line, JoinJob job) {
        this.line = line;
        this.job = job;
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

    void run() {
        state = new Running("start", 0);
        try {
            state = new Done(job.run((stage, fraction) -> state = new Running(stage, fraction)));
        } catch (Exception | VirtualMachineError failure) {
            state = new Failed(JobFailures.of(failure));
        }
    }

    Optional<EvenJoinException> error() {
        return state instanceof Failed failed ? Optional.of(failed.error()) : Optional.empty();
    }

    /** A job's work is guessed from its input. One that failed, or had nothing to do, tells nothing about the pace. */
    Work work() {
        State now = state;
        double bytes = (double) job.inputBytes();
        if (now instanceof Running running) {
            return new Work(bytes * running.fraction(), bytes * (1 - running.fraction()));
        }
        if (now instanceof Done done && !done.summary().committed().alreadyThere()) {
            return new Work(bytes, 0);
        }
        return new Work(0, now instanceof Waiting ? bytes : 0);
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
                                        (int) (100 * running.fraction()),
                                        running.stage(),
                                        request().out())
                        : "waiting");
    }

    Summary json() {
        Summary summary = state instanceof Done done
                ? done.summary().brief()
                : error().map(Summary::of).orElseGet(() -> Summary.withStatus("not started"));
        return summary.with("out", request().out()).with("line", line);
    }
}
