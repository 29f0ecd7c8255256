package io.evenjoin.resilience.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.resilience.fetch.Proxy;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HealthCoordinatorTest {
    private final HealthCoordinator coordinator = new HealthCoordinator();

    @Test
    void anIdThatIsGivenOutAgainOwesNothingToItsFormerMachine() {
        Peer steady = new Peer("0", "127.0.0.1", 1);
        heartbeat(steady);
        heartbeat(new Peer("1", "127.0.0.2", 1));
        coordinator.tick(Set.of("0", "1"));
        coordinator.tick(Set.of("0"));

        coordinator.tick(Set.of("0", "1"));
        assertThat(heartbeat(steady).peersToProbe()).isEmpty();
        assertThat(coordinator.addressesToAvoid()).containsExactly("127.0.0.2");

        heartbeat(new Peer("1", "127.0.0.3", 1));
        coordinator.tick(Set.of("0", "1"));
        assertThat(coordinator.addressesToAvoid()).containsExactly("127.0.0.2");
    }

    @Test
    void remembersAnExecutorThatSparkHasRemovedUntilItsIdIsGivenOutAgain() {
        heartbeat(new Peer("1", "127.0.0.2", 1));
        coordinator.tick(Set.of("1"));
        assertThat(coordinator.removed()).isEmpty();

        coordinator.tick(Set.of());
        coordinator.tick(Set.of());
        assertThat(coordinator.removed()).containsExactly("1");

        coordinator.tick(Set.of("1"));
        assertThat(coordinator.removed()).isEmpty();
    }

    private HeartbeatResponse heartbeat(Peer from) {
        return coordinator.respond(
                new Heartbeat(from, new Proxy(from.id(), from.address(), 2), Set.of(), Set.of(), false), Set.of());
    }
}
