package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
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
