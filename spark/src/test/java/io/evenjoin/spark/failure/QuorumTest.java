package io.evenjoin.spark.failure;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class QuorumTest {
    @Test
    void needsAMajorityOfTheMostWorkersSoFar() {
        Quorum quorum = new Quorum(0, Duration.ZERO);

        assertThat(quorum.check(0)).isPresent();
        assertThat(quorum.check(1)).isEmpty();
        assertThat(quorum.check(6)).isEmpty();
        assertThat(quorum.check(4)).isEmpty();
        assertThat(quorum.check(3).orElseThrow()).hasMessageContainingAll("needs 4", "now 3 of 6");
    }

    @Test
    void workersThatLeaveWithNoticeAreNoLoss() {
        Quorum quorum = new Quorum(0, Duration.ZERO);
        quorum.expect(6);
        quorum.noteDepartures(10);
        assertThat(quorum.check(3)).as("after departures before the job").isPresent();

        quorum.noteDepartures(13);

        assertThat(quorum.check(3)).isEmpty();
        assertThat(quorum.check(2)).isEmpty();
        assertThat(quorum.check(1).orElseThrow()).hasMessageContainingAll("needs 2", "now 1 of 3");
    }

    @Test
    void theUserMayAskForFewer() {
        Quorum quorum = new Quorum(2, Duration.ZERO);

        assertThat(quorum.check(9)).isEmpty();
        assertThat(quorum.check(2)).isEmpty();
        assertThat(quorum.check(1)).isPresent();
    }

    @Test
    void timeBeforeALossWasSeenDoesNotCount() throws InterruptedException {
        Quorum quorum = new Quorum(2, Duration.ofMillis(20));
        quorum.check(2);
        Thread.sleep(30);

        assertThat(quorum.check(1)).isEmpty();
        Thread.sleep(30);
        assertThat(quorum.check(1)).isPresent();
    }

    @Test
    void failsOnlyAfterItsTimeout() {
        assertThat(new Quorum(2, Duration.ofHours(1)).check(0)).isEmpty();
    }
}
