package io.evenjoin.harness.faults.check;

import static java.util.stream.Collectors.toMap;

import io.evenjoin.harness.faults.history.Fault;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.Reply;
import io.evenjoin.harness.faults.history.Span;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks each job's exit code and time against the faults that it met. */
final class OutcomeChecks {
    private static final int ALLOWED_DELAY_SECONDS = 60;
    private static final int TOO_FEW_MACHINES_SECONDS = 120;
    private static final Set<Integer> DOCUMENTED_EXITS =
            Set.of(Reply.COMMITTED, Reply.BAD_USAGE, Reply.REFUSED, Reply.FAILED, Reply.UNKNOWN);
    private static final Pattern PLAIN_ERROR = Pattern.compile("error: |line \\d+: FAILED");
    private static final Pattern STACK_FRAME = Pattern.compile("^\\s+at \\S+\\(", Pattern.MULTILINE);

    private OutcomeChecks() {}

    static Stream<String> failedWithoutCause(History history) {
        return failed(history, JobUnderFaults::survivable);
    }

    static Stream<String> failedByRestart(History history) {
        return failed(history, JobUnderFaults::onlyCoordinatorRestarted);
    }

    private static Stream<String> failed(History history, Predicate<JobUnderFaults> mustCommit) {
        return JobUnderFaults.ofEachJob(history)
                .filter(tested -> mustCommit.test(tested)
                        && !tested.job().reply().committed()
                        && tested.job().reply().exitCode() != Reply.REFUSED
                        && !lostRace(history, tested.job()))
                .map(tested ->
                        tested + " did not commit: " + tested.job().reply().message());
    }

    /** The limit is no part of a result, so a job that finds its own already there may succeed whatever its limit. */
    static Stream<String> misjudgedSize(History history) {
        return JobUnderFaults.ofEachJob(history)
                .filter(tested -> {
                    Reply reply = tested.job().reply();
                    return tested.job().request().tooLarge()
                            ? reply.committed() && !reply.alreadyCommitted()
                            : reply.exitCode() == Reply.REFUSED;
                })
                .map(tested -> "%s has %d rows"
                        .formatted(tested, tested.job().request().expected().rows()));
    }

    static Stream<String> late(History history) {
        return JobUnderFaults.ofEachJob(history).filter(JobUnderFaults::timed).flatMap(tested -> {
            double limitSeconds =
                    allowedSeconds(calmSeconds(history, tested.job().client()));
            return tested.job().span().seconds() > limitSeconds
                    ? Stream.of("%s was allowed %.0f s".formatted(tested, limitSeconds))
                    : Stream.empty();
        });
    }

    static double allowedSeconds(double calmSeconds) {
        return 2 * calmSeconds + ALLOWED_DELAY_SECONDS;
    }

    static Stream<String> unclear(History history) {
        return JobUnderFaults.ofEachJob(history)
                .flatMap(tested -> flaw(history, tested).map(flaw -> tested + " " + flaw).stream());
    }

    /**
     * The median time over the episodes without faults. Each client has its own, since that includes waiting for its
     * turn.
     */
    static double calmSeconds(History history, String client) {
        Set<Integer> faultedEpisodes = JobUnderFaults.ofEachJob(history)
                .filter(tested -> !tested.calm())
                .map(tested -> tested.job().episode())
                .collect(Collectors.toSet());
        List<Double> seconds = history
                .jobs()
                .filter(job -> job.client().equals(client) && !faultedEpisodes.contains(job.episode()))
                .collect(toMap(Job::episode, job -> job.span().seconds(), Math::max))
                .values()
                .stream()
                .sorted()
                .toList();
        return seconds.isEmpty() ? 0 : seconds.get((seconds.size() - 1) / 2);
    }

    private static Optional<String> flaw(History history, JobUnderFaults tested) {
        Reply reply = tested.job().reply();
        if (reply.exitCode() == Reply.HUNG) {
            return Optional.of("hung");
        }
        if (tested.majorityLosses().anyMatch(fault -> secondsUnder(fault, tested.job()) > TOO_FEW_MACHINES_SECONDS)) {
            return Optional.of("ran for over two minutes without a majority");
        }
        if (reply.committed() || tested.clientKilled()) {
            return Optional.empty();
        }
        if (!DOCUMENTED_EXITS.contains(reply.exitCode())
                || (reply.exitCode() == Reply.BAD_USAGE && !lostRace(history, tested.job()))) {
            return Optional.of("has the wrong exit code: " + reply.message());
        }
        if (reply.exitCode() == Reply.UNKNOWN
                && tested.job().mode().detailed()
                && tested.job().startOf("commit").isEmpty()) {
            return Optional.of("does not know its outcome, though it never began to commit");
        }
        String error = reply.summary().path("error").asText();
        if (error.isEmpty()
                || !PLAIN_ERROR.matcher(reply.message()).find()
                || (tested.job().mode().commandLine()
                        && STACK_FRAME.matcher(reply.message()).find())) {
            return Optional.of("gave no plain error: " + reply.message());
        }
        if (reply.exitCode() == Reply.FAILED && tested.endedWithTooFewWorkers() && !error.equals("TOO_FEW_MACHINES")) {
            return Optional.of("did not say that machines are too few: " + reply.lastLine());
        }
        return Optional.empty();
    }

    private static boolean lostRace(History history, Job job) {
        return job.reply().exitCode() == Reply.BAD_USAGE
                && history.jobsFor(job.out())
                        .filter(rival -> won(history, rival) && !job.span().endsBefore(rival.span()))
                        .filter(rival ->
                                !job.request().overwrite() || rival.span().overlaps(job.span()))
                        .anyMatch(rival ->
                                !rival.request().options().equals(job.request().options()));
    }

    /** A job that died, or whose outcome is unknown, explains another's loss only if a reader saw its rows. */
    private static boolean won(History history, Job job) {
        return job.reply().committed()
                || (job.reply().mayHaveCommitted()
                        && history.readsOf(job.out())
                                .anyMatch(read -> job.request().expected().equals(read.rows())));
    }

    /** A job that waits for its turn must get the error as soon as one that runs. */
    private static double secondsUnder(Fault fault, Job job) {
        return new Span(
                        Math.max(fault.span().startMillis(), job.span().startMillis()),
                        Math.min(fault.span().endMillis(), job.span().endMillis()))
                .seconds();
    }
}
