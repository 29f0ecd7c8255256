package io.evenjoin.core.placement;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Of 30 tasks on three executors, each may take 17. */
class ReaderPlacementTest {
    private static final int TASKS = 30;

    private final ReaderPlacement placement =
            new ReaderPlacement(Collections.nCopies(TASKS, new TaskCost(0, 1000, List.of())), 0);
    private int executors = 3;
    private int nextTask;
    private Duration now = Duration.ZERO;

    @Test
    void aFastExecutorLeavesTheRestToThoseThatAreAtWork() {
        begin("1");
        begin("2");
        now = Duration.ofHours(1);

        assertThat(runWhileAdmitted()).isBetween(16, 17);
    }

    @Test
    void itWaitsOnlyBrieflyForThoseThatTakeNoFurtherTask() {
        Attempt other = begin("1");
        runWhileAdmitted();
        finish(other);
        assertThat(runWhileAdmitted()).isZero();

        now = Duration.ofSeconds(2);
        runWhileAdmitted();

        assertThat(nextTask).isEqualTo(TASKS);
    }

    @Test
    void norForOneWhoseHungTaskItHasRepeated() {
        Attempt copy = new Attempt(begin("1").task(), "0", true);
        runWhileAdmitted();
        assertThat(placement.admits(copy, executors, 0)).isTrue();
        finish(copy);

        now = Duration.ofSeconds(2);
        runWhileAdmitted();

        assertThat(nextTask).isEqualTo(TASKS);
    }

    @Test
    void aMinoritySharesTheLoadAsIfItWereAll() {
        executors = 10;
        begin("1");

        assertThat(runWhileAdmitted()).isEqualTo(25);
    }

    /** Six executors have five tasks each on average. The last task of each slow one is copied to the fast one. */
    @Test
    @KnownBug("speculative-readers")
    void speculativeCopiesKeepAFastExecutorWithinTheBound() {
        executors = 6;
        List<Attempt> slow = Stream.of("1", "2", "3", "4", "5").map(this::begin).collect(toCollection(ArrayList::new));
        int own = runWhileAdmitted();
        for (int turn = 0; turn < TASKS && nextTask < TASKS; turn++) {
            Attempt oldest = slow.remove(0);
            finish(oldest);
            slow.add(begin(oldest.executor().id()));
        }
        if (nextTask < TASKS || own > 1.7 * TASKS / executors) {
            throw new IllegalStateException("The cap has failed without any copy.");
        }

        long copies = slow.stream()
                .filter(last -> placement.admits(new Attempt(last.task(), "0", true), executors, 0))
                .count();

        assertThat(own + copies).isLessThanOrEqualTo(2L * TASKS / executors);
    }

    private Attempt begin(String executor) {
        Attempt attempt = new Attempt(nextTask, executor, false);
        attempt.running = placement.admits(attempt, executors, now.toNanos());
        nextTask += attempt.running ? 1 : 0;
        return attempt;
    }

    private int runWhileAdmitted() {
        int first = nextTask;
        while (nextTask < TASKS) {
            Attempt attempt = begin("0");
            if (!attempt.running) {
                break;
            }
            finish(attempt);
        }
        return nextTask - first;
    }

    private static void finish(Attempt attempt) {
        attempt.running = false;
        attempt.succeeded = true;
    }
}
