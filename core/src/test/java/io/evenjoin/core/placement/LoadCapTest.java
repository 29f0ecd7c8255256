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
        assertThat(taken(EQUAL, Map.of(), 4, 0.75)).isEqualTo(34);
        assertThat(taken(EQUAL, Map.of(), 4, 1)).isEqualTo(34);
    }

    @Test
    void theCapRisesWithTheIdleCores() {
        assertThat(taken(Collections.nCopies(8000, EQUAL.get(0)), Map.of(), 400, 0.2))
                .isBetween(26, 27);
    }

    @Test
    void theCapRisesWhenWorkersAreLost() {
        assertThat(taken(EQUAL, Map.of(), 2, 1)).isEqualTo(68);
    }

    @Test
    void theLoadOfEarlierStagesCountsTowardsTheCap() {
        assertThat(taken(EQUAL, Map.of(FAST, new Volume(2000, 0)), 4, 0)).isEqualTo(8);
    }

    @Test
    void havingDoneNothingEarlierEarnsItNoMoreOfThisStage() {
        assertThat(taken(EQUAL, Map.of("another", new Volume(8000, 0)), 4, 1)).isEqualTo(34);
    }

    @Test
    void theCapHoldsInBytesToo() {
        List<TaskCost> tasks = new ArrayList<>(Collections.nCopies(16, new TaskCost(100, 0, 1000, List.of())));
        tasks.addAll(Collections.nCopies(64, new TaskCost(100, 0, 0, List.of())));

        LoadCap cap = LoadCap.of(tasks, List.of(), 4);
        LoadCap.Load load = new LoadCap.Load(Volume.NONE, TaskCost.sum(tasks.subList(0, 4)));
        assertThat(cap.admits(load, tasks.get(4), 0)).isFalse();
        assertThat(cap.admits(load, tasks.get(16), 0)).isTrue();
    }

    @Test
    void aTaskThatFitsNowhereGoesToAWorkerThatHasNone() {
        assertThat(taken(EQUAL.subList(0, 2), Map.of(), 4, 0)).isOne();
        assertThat(taken(EQUAL.subList(0, 2), Map.of(), 4, 1)).isOne();
    }

    private static int taken(List<TaskCost> tasks, Map<String, Volume> earlier, int workers, double idle) {
        LoadCap cap = LoadCap.of(tasks, earlier.values(), workers);
        List<TaskCost> taken = new ArrayList<>();
        for (TaskCost task : tasks) {
            if (cap.admits(
                    new LoadCap.Load(earlier.getOrDefault(FAST, Volume.NONE), TaskCost.sum(taken)), task, idle)) {
                taken.add(task);
            }
        }
        return taken.size();
    }
}
