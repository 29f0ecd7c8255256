package io.evenjoin.spark.lookout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.fetch.Relays;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PatrolTest {
    private final Patrol patrol = new Patrol();

    @Test
    void anIdThatIsGivenOutAgainOwesNothingToItsFormerMachine() {
        Peer steady = new Peer("0", "127.0.0.1", 1);
        hear(steady);
        hear(new Peer("1", "127.0.0.2", 1));
        patrol.tick(Set.of("0", "1"));
        patrol.tick(Set.of("0"));

        patrol.tick(Set.of("0", "1"));
        assertThat(hear(steady).peersToTry()).isEmpty();
        assertThat(patrol.addressesToAvoid()).containsExactly("127.0.0.2");

        hear(new Peer("1", "127.0.0.3", 1));
        patrol.tick(Set.of("0", "1"));
        assertThat(patrol.addressesToAvoid()).containsExactly("127.0.0.2");
    }

    private Orders hear(Peer from) {
        return patrol.answer(
                new Sighting(from, new Relays.Address(from.id(), from.address(), 2), Set.of(), Set.of(), false));
    }
}
