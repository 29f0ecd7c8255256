package io.evenjoin.cluster.layout;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.cluster.layout.Leaders.Worker;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerVersionTest {
    private final Worker current = worker(WorkerVersion.idPattern("0.3.0"), "my-evenjoin-host");

    @Test
    void workersOfTheDriversVersionAreUsed() {
        assertThatNoException().isThrownBy(() -> WorkerVersion.require("0.3.0", List.of(current)));
    }

    @Test
    void aWorkerOfAnotherVersionIsNamed() {
        Worker earlier = worker("worker-%s-%s-%d", "old");
        Worker later = worker(WorkerVersion.idPattern("0.4.0"), "new");

        assertThatThrownBy(() -> WorkerVersion.require("0.3.0", List.of(current, earlier)))
                .hasMessageContaining("the worker on old runs an earlier version");
        assertThatThrownBy(() -> WorkerVersion.require("0.3.0", List.of(later, current)))
                .hasMessageContaining("the worker on new runs 0.4.0");
    }

    private static Worker worker(String idPattern, String host) {
        return new Worker(idPattern.formatted("20270108120000", host, 7010), host, 2048, 0);
    }
}
