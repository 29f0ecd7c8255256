package io.evenjoin.core.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OverdraftTest {
    private final List<ExecutorService> threads = new ArrayList<>();
    private Overdraft overdraft = new Overdraft(100, Duration.ofDays(1));

    private final class Task {
        final ExecutorService thread = Executors.newSingleThreadExecutor();

        Task() {
            threads.add(thread);
        }

        /** Returns whether it was admitted without waiting. */
        boolean owesAtOnce(Object purpose, long bytes) {
            return CompletableFuture.runAsync(() -> overdraft.owe(purpose, bytes, OverdraftTest::mustNotWait), thread)
                    .handle((done, failure) -> failure == null)
                    .join();
        }

        /** Returns once it waits. */
        CompletableFuture<?> waitsFor(long bytes) {
            CompletableFuture<?> waits = new CompletableFuture<>();
            CompletableFuture<?> admitted =
                    CompletableFuture.runAsync(() -> overdraft.owe(this, bytes, () -> waits.complete(null)), thread);
            waits.join();
            return admitted;
        }

        void repay(Object purpose) {
            CompletableFuture.runAsync(() -> overdraft.repay(Thread.currentThread(), purpose), thread)
                    .join();
        }
    }

    @AfterEach
    void stop() {
        threads.forEach(ExecutorService::shutdownNow);
    }

    @Test
    void aTaskThatIsAloneGetsAnything() {
        Task task = new Task();

        assertThat(task.owesAtOnce("pages", 1000)).isTrue();
        assertThat(task.owesAtOnce("copies", 1000)).isTrue();
    }

    @Test
    void aTaskWaitsUntilItsDebtFits() {
        Task first = new Task();
        assertThat(first.owesAtOnce("a", 60)).isTrue();
        assertThat(new Task().owesAtOnce("b", 40)).isTrue();

        CompletableFuture<?> third = new Task().waitsFor(50);
        first.repay("a");

        third.join();
        assertThat(new Task().owesAtOnce("d", 11)).isFalse();
    }

    @Test
    void whatTasksShareCountsOnce() {
        Task first = new Task();
        Task second = new Task();
        assertThat(first.owesAtOnce("dictionaries", 500)).isTrue();
        assertThat(second.owesAtOnce("dictionaries", 500)).isTrue();

        first.repay("dictionaries");

        assertThat(first.owesAtOnce("others", 1)).isFalse();
    }

    @Test
    void theOldestGoesOnIfAllWait() {
        Task old = new Task();
        Task young = new Task();
        assertThat(old.owesAtOnce(old, 50) && young.owesAtOnce(young, 50)).isTrue();

        CompletableFuture<?> ofOld = old.waitsFor(500);
        CompletableFuture<?> ofYoung = young.waitsFor(500);

        ofOld.join();
        assertThat(old.owesAtOnce(old, 900)).isTrue();
        assertThat(ofYoung).isNotDone();
        old.repay(old);
        ofYoung.join();
    }

    @Test
    void aDebtorThatHangsIsNotWaitedFor() {
        overdraft = new Overdraft(100, Duration.ofMillis(300));
        assertThat(new Task().owesAtOnce("hung", 500)).isTrue();

        overdraft.owe("own", 500, () -> {});

        assertThat(new Task().owesAtOnce("own", 500)).isTrue();
    }

    @Test
    void aKilledTaskLeavesNoClaim() {
        assertThat(new Task().owesAtOnce("a", 60)).isTrue();

        assertThatThrownBy(() -> overdraft.owe("b", 60, OverdraftTest::mustNotWait))
                .isInstanceOf(CancellationException.class);

        assertThat(new Task().owesAtOnce("c", 40)).isTrue();
    }

    @Test
    void tasksThatGrowStepByStepHoldAtMostTheLimitAndOneOfThem() {
        AtomicLong held = new AtomicLong();
        AtomicLong most = new AtomicLong();

        IntStream.range(0, 8)
                .mapToObj(any -> new Task())
                .map(task -> CompletableFuture.runAsync(
                        () -> {
                            for (int split = 0; split < 50; split++) {
                                for (int bytes = 10; bytes <= 200; bytes += 10) {
                                    overdraft.owe(task, bytes, () -> {});
                                    most.accumulateAndGet(held.addAndGet(10), Math::max);
                                }
                                held.addAndGet(-200);
                                overdraft.repay(Thread.currentThread(), task);
                            }
                        },
                        task.thread))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(most.get()).isBetween(200L, 300L);
    }

    private static void mustNotWait() {
        throw new CancellationException();
    }
}
