package io.evenjoin.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskPackerTest {
    private static final int CORES = 8;

    private final List<Task> units = new ArrayList<>();
    private long maxTaskRows = Long.MAX_VALUE;

    @Test
    void tasksAreAsShortAsTheUserAsks() {
        maxTaskRows = 1_000_000;
        add(400, 100_000, 0, List.of());
        add(200, 0, 128_000_000, List.of());

        assertThat(pack())
                .hasSize(140)
                .allMatch(task -> task.cost().rows() + task.cost().pairs() / 256 <= 1.5 * 1_000_000);
    }

    @Test
    void eachCoreGetsALargeAndASmallTaskOfTheSameMixture() {
        add(16 * CORES, 100_000, 100_000, List.of());
        add(8 * CORES, 1000, 50_000_000, List.of());

        List<Task> tasks = pack();

        assertThat(tasks).hasSize(2 * CORES);
        assertThat(tasks.subList(0, CORES)).allMatch(task -> task.units().size() == 10 + 5);
        assertThat(tasks.subList(CORES, 2 * CORES))
                .allMatch(task -> task.units().size() == 6 + 3);
        assertThat(tasks).allMatch(task -> task.cost().isProduct());
    }

    @Test
    void aUnitStaysWithItsWorker() {
        add(8 * CORES, 100_000, 100_000, List.of());
        add(CORES, 1000, 1000, List.of("a"));
        add(CORES, 2000, 2000, List.of("b"));

        List<Task> tasks = pack();

        assertThat(tasks).hasSize(2 * CORES);
        for (Task unit : units) {
            assertThat(tasks)
                    .filteredOn(task -> task.units().containsAll(unit.units()))
                    .singleElement()
                    .matches(task ->
                            task.cost().locations().containsAll(unit.cost().locations()));
        }
    }

    @Test
    void aLargeStageHasMoreTasks() {
        add(30 * CORES, 1 << 20, 1 << 20, List.of());

        assertThat(pack()).hasSize(5 * CORES);
    }

    @Test
    void tilesAreMixedAlsoWithBucketsThatAreLargerThanATaskShouldBe() {
        add(6 * CORES, 10 << 20, 10 << 20, List.of());
        add(8 * CORES, 50_000, 500_000_000, List.of());

        assertThat(pack()).hasSize(6 * CORES).allMatch(task -> task.units().size() > 1);
    }

    @Test
    void threeWorkersOfFiveCanShareSmallTasksWithinTheBound() {
        add(80, 100_000, 100_000, List.of());
        Tuning tuning = new Tuning(5, 1 << 30, 4096, 4096, 64, 4, 4096, false, 5, maxTaskRows);
        JoinSpec spec =
                new JoinSpec(JoinType.INNER, null, null, new Band(List.of()), false, tuning, Packing.NONE, null);

        List<Task> tasks = TaskPacker.packSmall(units, TaskLimits.of(spec, 1, 8_000_000, 0), spec);

        int unitsOfBusiest = tasks.stream()
                .limit((tasks.size() + 2) / 3)
                .mapToInt(task -> task.units().size())
                .sum();
        assertThat(unitsOfBusiest).isLessThan((int) (1.9 * 80 / 5));
    }

    private void add(int count, long rows, double pairs, List<String> locations) {
        for (int unit = 0; unit < count; unit++) {
            Fetch fetch = new Fetch(
                    1,
                    List.of(new Fetch.Span(units.size(), 0, 1)),
                    1,
                    new Both<>(new RowStats(rows, 64 * rows, 0), RowStats.NONE));
            units.add(Task.of(new WorkUnit.Bucket(fetch, WorkUnit.Budget.UNLIMITED), pairs, locations));
        }
    }

    private List<Task> pack() {
        long rows = units.stream().mapToLong(unit -> unit.cost().rows()).sum();
        Tuning tuning = new Tuning(CORES, 1 << 30, 4096, 4096, 64, 4, 4096, false, 2, maxTaskRows);
        JoinSpec spec =
                new JoinSpec(JoinType.INNER, null, null, new Band(List.of()), false, tuning, Packing.NONE, null);
        return TaskPacker.pack(units, TaskLimits.of(spec, 1, rows, 0), spec);
    }
}
