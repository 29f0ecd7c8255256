package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadCapTest {
    private static final List<Worker> WORKERS = IntStream.range(0, 4)
            .mapToObj(index -> new Worker("" + index, "host" + index))
            .toList();
    private static final Worker FAST = WORKERS.get(0);

    @Test
    void aFastWorkerTakesOverTasksUpToTheCap() {
        assertThat(tasksTakenOver(1, (cap, task) -> cap.admits(task, 4))).isEqualTo(3);
        assertThat(tasksTakenOver(1, urgently(4, WORKERS))).isEqualTo(12);
    }

    /** The fast worker gets fewer tasks than the others, yet has no room for theirs. */
    @Test
    void theLoadOfEarlierStagesCountsTowardsTheCap() {
        List<TaskCost> tasks = Collections.nCopies(80, new TaskCost(100, 0, List.of()));
        LoadCap cap = new LoadCap(tasks, WORKERS, 1, Map.of(FAST.name(), new Volume(2000, 0)));
        assertThat(IntStream.range(0, 80).mapToObj(cap::preferred).filter(FAST::equals))
                .hasSizeLessThan(20);
        assertThat(tasksTakenOver(cap, (same, task) -> same.admits(task, 4))).isZero();
    }

    @Test
    void roomIsKeptForAllOfItsCoresToTakeATaskAtOnce() {
        assertThat(tasksTakenOver(4, urgently(4, WORKERS))).isEqualTo(9);
    }

    @Test
    void theCapRisesWhenWorkersAreLost() {
        assertThat(tasksTakenOver(1, urgently(2, WORKERS.subList(0, 2)))).isEqualTo(44);
    }

    @Test
    void theOnlyWorkerThatAsksForTasksGetsThemAll() {
        assertThat(tasksTakenOver(1, urgently(4, List.of(FAST)))).isEqualTo(60);
    }

    @Test
    void aTaskThatFitsNowhereGoesToAWorkerThatHasNone() {
        LoadCap cap = equalTasks(2, 1);

        assertThat(WORKERS.stream().filter(cap.admitsUrgently(0, 4, Set.copyOf(WORKERS))))
                .hasSize(3)
                .doesNotContain(cap.preferred(1));
    }

    private static BiFunction<LoadCap, Integer, Predicate<Worker>> urgently(int liveWorkers, List<Worker> available) {
        return (cap, task) -> cap.admitsUrgently(task, liveWorkers, Set.copyOf(available));
    }

    /** Returns how many of 80 equal tasks the fast worker takes over, beyond its own 20. */
    private static int tasksTakenOver(int coresPerWorker, BiFunction<LoadCap, Integer, Predicate<Worker>> rule) {
        return tasksTakenOver(equalTasks(80, coresPerWorker), rule);
    }

    private static int tasksTakenOver(LoadCap cap, BiFunction<LoadCap, Integer, Predicate<Worker>> rule) {
        int taken = 0;
        for (int task = 0; task < 80; task++) {
            if (!cap.preferred(task).equals(FAST) && rule.apply(cap, task).test(FAST)) {
                cap.assign(task, FAST);
                taken++;
            }
        }
        return taken;
    }

    private static LoadCap equalTasks(int count, int coresPerWorker) {
        return new LoadCap(
                Collections.nCopies(count, new TaskCost(100, 0, List.of())), WORKERS, coresPerWorker, Map.of());
    }
}
