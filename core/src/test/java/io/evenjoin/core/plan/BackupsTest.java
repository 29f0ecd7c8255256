package io.evenjoin.core.plan;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupsTest {
    private static final List<Worker> WORKERS = IntStream.range(0, 4)
            .mapToObj(index -> new Worker("" + index, "host" + index))
            .toList();
    private static final Set<Worker> ALL = Set.copyOf(WORKERS);
    private static final Set<Worker> ALL_BUT_THE_LAST = Set.copyOf(WORKERS.subList(0, 3));

    private Backups backups;

    @Test
    void backsUpAWaitingTaskAtOnceARunningOneAfterAGraceAndOnceMoreMuchLater() {
        deal(16, Map.of());

        assertThat(dueAt(14, 11, 15)).containsOnlyKeys(15);
        assertThat(dueAt(15, 11, 15)).isEmpty();
        Map<Integer, Worker> first = dueAt(16, 11, 15);
        assertThat(first).containsOnlyKeys(11);

        assertThat(dueAt(23, 11)).isEmpty();
        assertThat(dueAt(24, 11)).containsOnlyKeys(11).doesNotContainValue(first.get(11));
        assertThat(dueAt(999, 11)).isEmpty();
    }

    @Test
    void leavesWorkersAloneThatOtherJobsKeepBusy() {
        deal(16, Map.of());

        for (int second = 1; second < 100; second++) {
            assertThat(backups.due(ofSeconds(second), List.of(15), Set.of(WORKERS.get(0)), ALL))
                    .isEmpty();
        }
    }

    @Test
    void neverLiftsAWorkerAboveTheCapForSpeed() {
        deal(4, Map.of());
        dueAt(1, 3);
        assertThat(dueAt(99, 3)).as("a second task would double a load").isEmpty();

        deal(4, Map.of(WORKERS.get(0).name(), 200L, WORKERS.get(1).name(), 200L));
        dueAt(1, 3);
        assertThat(dueAt(99, 3)).isEqualTo(Map.of(3, WORKERS.get(2)));
    }

    @Test
    void findsTheTaskOfAWorkerThatIsCutOffAnotherAtOnceAndOnlyOne() {
        deal(4, Map.of());

        assertThat(backups.due(ofSeconds(0), List.of(3), ALL, ALL_BUT_THE_LAST))
                .containsOnlyKeys(3)
                .doesNotContainValue(WORKERS.get(3));
        assertThat(backups.due(ofSeconds(0), List.of(3), ALL, ALL_BUT_THE_LAST)).isEmpty();
    }

    @Test
    void backsUpOneOfTheFewTasksThatALossHasLeft() {
        deal(2, Map.of());
        dueAt(1, 1);

        assertThat(dueAt(99, 1)).isEqualTo(Map.of(1, WORKERS.get(2)));
    }

    private Map<Integer, Worker> dueAt(int second, Integer... unfinished) {
        return backups.due(ofSeconds(second), List.of(unfinished), ALL_BUT_THE_LAST, ALL);
    }

    private void deal(int tasks, Map<String, Long> earlierLoads) {
        Map<Integer, List<Worker>> placement = new HashMap<>();
        IntStream.range(0, tasks).forEach(task -> placement.put(task, List.of(WORKERS.get(task % WORKERS.size()))));
        List<Demand> demands = Collections.nCopies(tasks, new Demand(100, 0, List.of()));
        backups = new Backups(demands, placement, WORKERS, WORKERS.size(), earlierLoads);
    }
}
