package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Job;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Of two jobs that began before either committed, one wins, with {@code --overwrite} too. Waiting for its turn is not
 * yet a job's beginning, and starting over is a new one.
 *
 * <pre>
 *   job A   profile ---------- checked -- published
 *   job B        profile ------------------------------|    raced A: must leave A's result alone
 *   job C                                    profile --|    may overwrite it
 * </pre>
 */
final class RaceChecks {
    private RaceChecks() {}

    static Stream<String> wonTwice(History history) {
        return history.jobs()
                .filter(job -> published(job).isPresent())
                .flatMap(first -> history.jobsFor(first.out())
                        .filter(second -> raced(second, first)
                                && published(second).orElse(Long.MIN_VALUE)
                                        >= published(first).orElseThrow())
                        .map(second -> "%s and %s both won %s".formatted(first.name(), second.name(), first.out())));
    }

    /** Whether the other job certainly began before the winner committed. */
    static boolean raced(Job rival, Job winner) {
        return !rival.equals(winner)
                && published(winner).isPresent()
                && rival.lastStartOf("profile").orElse(Long.MAX_VALUE)
                        < lastStepBeforePublishing(winner) - ResultChecks.PROGRESS_LAG_MILLIS;
    }

    /** When the job reported that it had published its own result. */
    static Optional<Long> published(Job job) {
        return job.lastStartOf("commit: published");
    }

    /** A job may be frozen between its commit and the line that reports it. */
    private static long lastStepBeforePublishing(Job job) {
        return Math.max(
                job.lastStartOf("commit: checked").orElse(0L),
                job.lastStartOf("commit: set aside").orElse(0L));
    }
}
