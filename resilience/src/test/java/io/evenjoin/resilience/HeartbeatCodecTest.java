package io.evenjoin.resilience;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.resilience.detector.HealthCoordinator;
import io.evenjoin.resilience.detector.Heartbeat;
import io.evenjoin.resilience.detector.HeartbeatResponse;
import io.evenjoin.resilience.detector.Peer;
import io.evenjoin.resilience.fetch.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tenth of 2,000 executors are silent. No connection is opened. */
class HeartbeatCodecTest {
    private static final int EXECUTORS = 2000;

    private final HealthCoordinator coordinator = new HealthCoordinator();
    private final HeartbeatCodec.OfDriver driver = new HeartbeatCodec.OfDriver();
    private final HeartbeatCodec.OfExecutor executor = new HeartbeatCodec.OfExecutor();

    @BeforeEach
    void silenceATenth() {
        IntStream.range(0, EXECUTORS).forEach(id -> coordinator.respond(heartbeat(id), Set.of()));
        IntStream.range(0, 6).forEach(second -> tick());
    }

    @Test
    void anExecutorIsToldOfTheSuspectsOnlyWhenTheyChange() throws Exception {
        HeartbeatResponse first = executor.response(answer(Set.of()));
        tick();
        byte[] second = answer(Set.of());

        assertThat(first.routes().ofSuspects()).hasSize(EXECUTORS / 10);
        assertThat(second.length).isLessThan(2000);
        assertThat(executor.response(second).routes()).isEqualTo(first.routes());
        assertThat(executor.response(second).addressesToAvoid()).hasSize(EXECUTORS / 10);
    }

    @Test
    void aChangeArrivesThoughTheFirstAnswerWithItIsLost() throws Exception {
        executor.response(answer(Set.of()));
        answer(Set.of("10"));

        assertThat(executor.response(answer(Set.of("10"))).routes().dead()).containsExactly("10");
        assertThat(executor.response(answer(Set.of())).routes().dead()).isEmpty();
    }

    @Test
    void eachSuspectIsProbedByAboutSixteenExecutorsATick() {
        List<String> probed = IntStream.range(0, 3)
                .boxed()
                .flatMap(second -> tick().stream())
                .map(Peer::id)
                .filter(id -> id.endsWith("0"))
                .toList();

        assertThat(Set.copyOf(probed)).hasSize(EXECUTORS / 10);
        assertThat(probed.size() / 3 / (EXECUTORS / 10)).isBetween(14, 18);
    }

    private List<Peer> tick() {
        coordinator.tick(
                IntStream.range(0, EXECUTORS).mapToObj(Integer::toString).collect(toSet()));
        List<Peer> probed = new ArrayList<>();
        IntStream.range(0, EXECUTORS)
                .filter(id -> id % 10 != 0)
                .forEach(id -> probed.addAll(
                        coordinator.respond(heartbeat(id), Set.of()).peersToProbe()));
        return probed;
    }

    private byte[] answer(Set<String> dead) throws Exception {
        return driver.answer(executor.request(heartbeat(1)), heartbeat -> coordinator.respond(heartbeat, dead));
    }

    private static Heartbeat heartbeat(int id) {
        String host = "worker-" + id + ".invalid";
        return new Heartbeat(new Peer("" + id, host, 1), new Proxy("" + id, host, 2), Set.of(), Set.of(), false);
    }
}
