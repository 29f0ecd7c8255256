package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.task.TaskCost;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LocalityTest {
    private static final List<Worker> WORKERS =
            Stream.of("a", "b", "c", "d").map(host -> new Worker("1", host)).toList();

    @Test
    void hostsThatHaveAllTheInputArePreferredByOnlyTheirPartOfTheTasks() {
        List<List<String>> hosts =
                Locality.evenHosts(Collections.nCopies(8, new TaskCost(1, 0, List.of("a", "b"))), WORKERS);

        assertThat(hosts.subList(0, 4))
                .containsExactlyInAnyOrder(List.of("a"), List.of("a"), List.of("b"), List.of("b"));
        assertThat(hosts.subList(4, 8))
                .containsExactlyInAnyOrder(List.of("c"), List.of("c"), List.of("d"), List.of("d"));
    }

    @Test
    void aWorkerStandsForItsHost() {
        List<TaskCost> tasks =
                List.of(new TaskCost(1, 0, List.of(WORKERS.get(2).name())), new TaskCost(1, 0, List.of()));

        assertThat(Locality.evenHosts(tasks, WORKERS)).containsExactly(List.of("c"), List.of());
    }
}
