package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SilencesTest {
    private static final Worker A = new Worker("1", "a");
    private static final Worker B = new Worker("2", "b");
    private static final Set<Worker> UP = Set.of(A, B, new Worker("3", "c"));

    private final Map<Worker, CompletableFuture<?>> pauses = new HashMap<>();
    private long nanos;
    private final Silences silences = new Silences(
            Duration.ofSeconds(10),
            executor -> pauses.getOrDefault(executor, CompletableFuture.completedFuture(null)),
            () -> nanos);

    @Test
    void anExecutorIsSilentFromTheEndOfTheWaitUntilItAnswers() {
        pause(A);

        assertThat(after(10)).isEmpty();
        assertThat(after(2)).containsExactly(A);
        pauses.remove(A).complete(null);
        assertThat(after(1)).isEmpty();
    }

    @Test
    void aLongJoinWaitsAMinute() {
        assertThat(after(3600)).isEmpty();
        pause(A);

        assertThat(after(59)).isEmpty();
        assertThat(after(3)).containsExactly(A);
    }

    @Test
    void theNextOneIsAwaitedTwiceAsLong() {
        pause(A);
        assertThat(after(12)).containsExactly(A);
        silences.noteRepeatedWork();
        assertThat(after(1)).containsExactly(A);
        pauses.remove(A).complete(null);
        pause(B);

        assertThat(after(19)).isEmpty();
        assertThat(after(3)).containsExactly(B);
    }

    @Test
    void aMajorityIsNeverSilent() {
        pause(A);
        assertThat(after(2)).isEmpty();
        pause(B);

        for (int second = 0; second < 30; second++) {
            assertThat(after(1)).isEmpty();
        }
    }

    @Test
    void aPauseOfTheDriverIsNoSilence() {
        pause(A);
        assertThat(after(2)).isEmpty();
        nanos += Duration.ofSeconds(30).toNanos();

        assertThat(after(1)).isEmpty();
    }

    private void pause(Worker executor) {
        pauses.put(executor, new CompletableFuture<>());
    }

    private Set<Worker> after(int seconds) {
        Set<Worker> silent = Set.of();
        for (int look = 0; look < 5 * seconds; look++) {
            nanos += StallTimer.POLL.toNanos();
            silent = silences.among(UP);
        }
        return silent;
    }
}
