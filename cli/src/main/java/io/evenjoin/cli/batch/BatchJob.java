package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cli.join.JoinJob;
import io.evenjoin.cli.join.JoinSummary;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.sharing.JoinShape;
import io.evenjoin.spark.sharing.SharedWrite;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.StagedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Manifest;
import java.time.Clock;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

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

    private Optional<SharedWrite.Job> sharing = Optional.empty();
    private String whyAlone = "no other job joins the same files on the same key";
    private volatile Attempt attempt;

    /** The latest attempt at a job, and the jobs that were in it. */
    record Attempt(BatchPlan.Group group, Instant start, Optional<Instant> end) {
        int others() {
            return group.jobs().size() - 1;
        }
    }

    /** A job that is already committed is only confirmed, even if its line says {@code --overwrite}. */
    BatchJob(int line, JoinJob job) {
        Optional<JoinJob> confirmation = job.ifCommitted();
        this.line = line;
        this.job = confirmation.orElse(job);
        wasCommitted = confirmation.isPresent();
    }

    /** Finds out whether the job could share a join. Call it before the batch starts, or never. */
    void planSharing() {
        if (wasCommitted) {
            whyAlone = "it is already committed";
            return;
        }
        try {
            CommittedJoin write = job.write();
            PlannedJoin join = write.asRequested(job.source().planner().get());
            JoinShape.of(join)
                    .fold(
                            reason -> whyAlone = reason,
                            shape -> sharing = Optional.of(new SharedWrite.Job(write, join, shape)));
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            // The job will meet this error again, and report it.
            whyAlone = JobFailures.gist(failure);
        }
    }

    Optional<SharedWrite.Job> sharing() {
        return sharing;
    }

    String whyAlone() {
        return whyAlone;
    }

    Optional<Attempt> attempt() {
        return Optional.ofNullable(attempt);
    }

    long inputBytes() {
        return job.source().bytes();
    }

    /** The folders and tables that it reads. */
    Stream<String> inputs() {
        return Stream.concat(
                Stream.of(request().left(), request().right()).filter(table -> !table.isEmpty()),
                job.source().files().roots().stream().map(Object::toString));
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

    void start(BatchPlan.Group group, Instant now) {
        attempt = new Attempt(group, now, Optional.empty());
        state = new Running("start");
    }

    /** Publishes the files that a shared join has written for the job or, without those, joins by itself. */
    void run(Optional<StagedJoin> staged, Clock clock) {
        AtomicReference<StagedJoin> files = new AtomicReference<>(staged.orElse(null));
        try {
            end(new Done(job.runToTheEnd(this::advance, files)), clock);
        } catch (Exception | Error failure) {
            end(new Failed(JobFailures.of(failure)), clock);
        } finally {
            Optional.ofNullable(files.getAndSet(null)).ifPresent(StagedJoin::close);
        }
    }

    /** Called if a shared join has no files for the job. */
    synchronized void waitAgain() {
        state = new Waiting();
        fractionDone = 0;
    }

    /** Called if the batch ends without an application in which the job could run. */
    synchronized void failIfWaiting(EvenJoinException error) {
        if (state instanceof Waiting) {
            state = new Failed(error);
        }
    }

    private synchronized void end(State outcome, Clock clock) {
        fractionDone = outcome instanceof Done ? 1 : fractionDone;
        attempt = new Attempt(attempt.group(), attempt.start(), Optional.of(clock.instant()));
        state = outcome;
    }

    /** Records progress. A late update from a thread of a failed job must not mark it as running again. */
    synchronized void advance(String stage, double fraction) {
        if (state instanceof Running) {
            state = new Running(stage);
            fractionDone = fraction;
        }
    }

    Optional<Manifest> result() {
        return state instanceof Done done
                ? Optional.of(done.summary().committed().manifest())
                : Optional.empty();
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
        WorkEstimate work = wasCommitted
                ? WorkEstimate.NONE
                : WorkEstimate.ofJob(inputBytes(), cores, fractionDone)
                        .times(attempt()
                                .map(last -> last.group().cost()
                                        / last.group().jobs().size())
                                .orElse(1.0));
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
                        ? "%d%% %s, for %s%s"
                                .formatted(
                                        (int) (100 * fractionDone),
                                        running.stage(),
                                        request().out(),
                                        attempt.others() > 0 ? " and " + attempt.others() + " more" : "")
                        : "waiting");
    }

    JsonSummary json() {
        JsonSummary summary = state instanceof Done done
                ? done.summary().brief()
                : error().map(JsonSummary::of).orElseGet(() -> JsonSummary.withStatus("not started"));
        return summary.with("out", request().out())
                .with("line", line)
                .with("shared_with", attempt().map(Attempt::others).orElse(0));
    }
}
