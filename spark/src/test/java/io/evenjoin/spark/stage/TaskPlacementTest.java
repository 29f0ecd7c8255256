package io.evenjoin.spark.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.placement.LoadCap;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four workers have one task each, and the first has finished its own. Another would double its load. */
class TaskPlacementTest {
    private static final List<Worker> WORKERS = IntStream.range(0, 4)
            .mapToObj(index -> new Worker("" + index, "host" + index))
            .toList();
    private static final Duration WAIT = Duration.ofSeconds(3);

    private long nowMillis;
    private final TaskPlacement placement = new TaskPlacement(
            Optional.of(new LoadCap(Collections.nCopies(4, new TaskCost(100, 0, List.of())), WORKERS, 1, Map.of())),
            WAIT,
            () -> nowMillis);

    @BeforeEach
    void finishTheFirstTask() {
        placement.setWorkers(WORKERS, false);
        start(0, WORKERS.get(0));
        placement.ended(0, 0, true);
    }

    @Test
    void aTaskWaitsForItsPreferredWorker() {
        assertThat(placement.launch(3)).containsExactlyInAnyOrder("0", "1", "2");
    }

    @Test
    void aTaskDoesNotWaitForAWorkerThatTakesNoTasks() {
        nowMillis += WAIT.toMillis();

        assertThat(placement.launch(3)).isEmpty();
    }

    @Test
    void aTaskDoesNotWaitForAWorkerThatIsGone() {
        placement.setWorkers(WORKERS.subList(0, 1), false);

        assertThat(placement.preferred(3)).isEmpty();
        assertThat(placement.launch(3)).isEmpty();
    }

    @Test
    void aDeclinedAttemptDoesNotMakeItsWorkerAvailable() {
        nowMillis += WAIT.toMillis() - 1;
        start(3, WORKERS.get(1));
        nowMillis += 1;

        assertThat(placement.launch(1)).isEmpty();
    }

    @Test
    void aSpeculativeAttemptDoesNotWaitForTheWorkerThatIsLate() {
        start(3, WORKERS.get(3));

        assertThat(placement.launch(3)).isEmpty();
    }

    @Test
    void onlyTheTasksOfLostWorkersAreTakenOverWhileLaunchesAreUnreported() {
        placement.setWorkers(List.of(WORKERS.get(0), WORKERS.get(3)), false);
        assertThat(placement.launch(2)).isEmpty();
        nowMillis += 100;
        assertThat(placement.launch(3)).containsExactly("0");

        assertThat(placement.launch(1)).isEmpty();
    }

    @Test
    void aStageThatOnlyDeclinesHasStalled() {
        start(3, WORKERS.get(0));
        nowMillis += 500;
        assertThat(placement.takeStall()).isTrue();
        assertThat(placement.takeStall()).isFalse();

        start(2, WORKERS.get(2));
        start(3, WORKERS.get(0));
        nowMillis += 500;
        assertThat(placement.takeStall()).isFalse();
    }

    @Test
    void tooFewWorkersRunNothing() {
        placement.setWorkers(WORKERS.subList(2, 4), true);

        assertThat(placement.launch(3)).containsExactlyInAnyOrder("2", "3");
    }

    @Test
    void sparkAlonePlacesRerunsAfterTheStageHasEnded() {
        placement.end();

        assertThat(placement.preferred(3)).isEmpty();
        assertThat(placement.launch(3)).isEmpty();
    }

    private void start(int task, Worker worker) {
        placement.launch(task);
        placement.started(task, task, worker);
    }
}
