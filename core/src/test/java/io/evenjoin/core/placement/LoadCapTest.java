package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One worker is so fast that it is offered every task of a stage. */
class LoadCapTest {
    private static final String FAST = "fast";
    private static final List<TaskCost> EQUAL = Collections.nCopies(80, new TaskCost(100, 0, List.of()));

    @Test
    void itTakesTasksUpToTheCap() {
        assertThat(taken(EQUAL, Map.of(), 4, 0)).isBetween(22, 23);
        assertThat(taken(EQUAL, Map.of(), 4, 1)).isEqualTo(34);
        assertThat(taken(EQUAL, Map.of(), 4, 99)).isEqualTo(34);
    }

    @Test
    void onALargeClusterTheCapRisesInSteps() {
        assertThat(taken(Collections.nCopies(8000, EQUAL.get(0)), Map.of(), 400, 2))
                .isBetween(26, 27);
    }

    @Test
    void theCapRisesWhenWorkersAreLost() {
        assertThat(taken(EQUAL, Map.of(), 2, 99)).isEqualTo(68);
    }

    @Test
    void theLoadOfEarlierStagesCountsTowardsTheCap() {
        assertThat(taken(EQUAL, Map.of(FAST, new Volume(2000, 0)), 4, 0)).isEqualTo(8);
    }

    @Test
    void havingDoneNothingEarlierEarnsItNoMoreOfThisStage() {
        assertThat(taken(EQUAL, Map.of("another", new Volume(8000, 0)), 4, 99)).isEqualTo(34);
    }

    @Test
    void theCapHoldsInBytesToo() {
        List<TaskCost> tasks = new ArrayList<>(Collections.nCopies(16, new TaskCost(100, 0, 1000, List.of())));
        tasks.addAll(Collections.nCopies(64, new TaskCost(100, 0, 0, List.of())));

        LoadCap cap = LoadCap.of(tasks, Map.of());
        assertThat(cap.admits(FAST, tasks.subList(0, 4), tasks.get(4), 4, 0)).isFalse();
        assertThat(cap.admits(FAST, tasks.subList(0, 4), tasks.get(16), 4, 0)).isTrue();
    }

    @Test
    void aTaskThatFitsNowhereGoesToAWorkerThatHasNone() {
        assertThat(taken(EQUAL.subList(0, 2), Map.of(), 4, 0)).isOne();
        assertThat(taken(EQUAL.subList(0, 2), Map.of(), 4, 99)).isOne();
    }

    private static int taken(List<TaskCost> tasks, Map<String, Volume> earlier, int workers, int declines) {
        LoadCap cap = LoadCap.of(tasks, earlier);
        List<TaskCost> taken = new ArrayList<>();
        for (TaskCost task : tasks) {
            if (cap.admits(FAST, taken, task, workers, declines)) {
                taken.add(task);
            }
        }
        return taken.size();
    }
}
