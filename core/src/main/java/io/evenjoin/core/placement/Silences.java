package io.evenjoin.core.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Calls each executor of a join about once a second, and finds those that have stopped answering. One that has only paused
 * looks the same, and going on without it repeats work. So the longer the join has run, the longer it waits.
 */
public final class Silences {
    private static final long LEAST_INTERVAL = Duration.ofSeconds(1).toNanos();

    /** This limits the calls to 200 a second. */
    private static final long INTERVAL_PER_EXECUTOR = Duration.ofMillis(5).toNanos();

    /** After a longer time between two looks, it may have been the driver that paused. */
    private static final long LONGEST_GAP = Duration.ofSeconds(1).toNanos();

    private static final int WORK_PER_WAIT = 10;
    private static final long LONGEST_WAIT_FOR_WORK = Duration.ofMinutes(1).toNanos();

    private final Function<Worker, Future<?>> caller;
    private final LongSupplier nanoClock;
    private final long startNanos;
    private final Map<Worker, Call> calls = new HashMap<>();
    private long leastWaitNanos;
    private long lastLookNanos;

    private static final class Call {
        private final Future<?> answer;
        private long ageNanos;
        private boolean isOverdue;

        Call(Future<?> answer) {
            this.answer = answer;
        }
    }

    /** @param caller returns what is done once the executor has answered, or the call has failed */
    public Silences(Duration leastWait, Function<Worker, Future<?>> caller, LongSupplier nanoClock) {
        this.caller = caller;
        this.nanoClock = nanoClock;
        leastWaitNanos = leastWait.toNanos();
        startNanos = nanoClock.getAsLong();
        lastLookNanos = startNanos;
    }

    /**
     * Returns the silent executors, and is to be called several times a second. If most do not answer there are none,
     * since the fault is then probably the driver's.
     */
    public Set<Worker> among(Set<Worker> up) {
        long now = nanoClock.getAsLong();
        long gap = Math.min(now - lastLookNanos, LONGEST_GAP);
        lastLookNanos = now;
        long wait = Math.max(leastWaitNanos, Math.min((now - startNanos) / WORK_PER_WAIT, LONGEST_WAIT_FOR_WORK));
        calls.keySet().retainAll(up);
        Set<Worker> silent = new HashSet<>();
        int doubtful = 0;
        for (Worker executor : up) {
            Call call = calls.computeIfAbsent(executor, any -> new Call(CompletableFuture.completedFuture(null)));
            call.ageNanos += gap;
            if (!call.answer.isDone()) {
                call.isOverdue |= call.ageNanos >= wait;
                doubtful += call.isOverdue || 2 * call.ageNanos >= wait ? 1 : 0;
                if (call.isOverdue) {
                    silent.add(executor);
                }
            } else if (call.ageNanos >= Math.max(LEAST_INTERVAL, INTERVAL_PER_EXECUTOR * up.size())) {
                calls.put(executor, new Call(caller.apply(executor)));
            }
        }
        return 2 * doubtful > up.size() ? Set.of() : silent;
    }

    /** Doubles the wait for later silences, so that executors which keep pausing cannot stop the join from ending. */
    public void noteRepeatedWork() {
        leastWaitNanos *= 2;
    }
}
