package io.evenjoin.core.task;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The heap that an executor's tasks hold although Spark has refused it. A page, a dictionary or a value has its size, so a
 * task cannot go on with less. It waits instead, until the debts of all fit under a limit or no other debtor is running.
 *
 * <p>The oldest debtor goes first, so one task after another gets all that it needs. A debtor that has stopped computing is
 * not waited for: it may hang, or wait for the waiter in a way that is not known here.
 */
public final class Overdraft {
    private static final long POLL_MILLIS = 100;

    /** A debtor has stopped if it has computed for less than this part of the patience. */
    private static final int LEAST_BUSY_ONE_IN = 100;

    private final long limitBytes;
    private final long patienceNanos;

    /** The oldest first. */
    private final Map<Thread, Debtor> debtors = new LinkedHashMap<>();

    private static final class Debtor {
        final Map<Object, Long> bytesByPurpose = new HashMap<>();
        boolean isWaiting;

        /** When it was last seen to get on, and its CPU time then. */
        long activeAtNanos = System.nanoTime();

        long cpuNanos;
    }

    public Overdraft(long limitBytes, Duration patience) {
        this.limitBytes = limitBytes;
        patienceNanos = patience.toNanos();
    }

    /**
     * Returns once this thread may hold so many bytes for a purpose, in place of what it has held for that.
     *
     * @param purpose counts once, however many threads owe for it
     * @param stopIfKilled throws once this thread is to stop
     */
    public synchronized void owe(Object purpose, long bytes, Runnable stopIfKilled) {
        Debtor own = debtors.computeIfAbsent(Thread.currentThread(), any -> new Debtor());
        own.isWaiting = true;
        try {
            while (!admits(own, purpose, bytes)) {
                stopIfKilled.run();
                wait(POLL_MILLIS);
            }
            own.bytesByPurpose.put(purpose, bytes);
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            stopIfKilled.run();
            throw new IllegalStateException("Interrupted while other tasks held the memory", interrupt);
        } finally {
            own.isWaiting = false;
            own.activeAtNanos = System.nanoTime();
            forgetSettled();
        }
    }

    public synchronized void repay(Thread thread, Object purpose) {
        Debtor debtor = debtors.get(thread);
        if (debtor != null) {
            debtor.bytesByPurpose.remove(purpose);
            forgetSettled();
        }
    }

    private void forgetSettled() {
        debtors.values().forEach(debtor -> debtor.bytesByPurpose.values().removeIf(bytes -> bytes <= 0));
        debtors.values().removeIf(debtor -> !debtor.isWaiting && debtor.bytesByPurpose.isEmpty());
        notifyAll();
    }

    private boolean admits(Debtor own, Object purpose, long bytes) {
        Map<Object, Long> all = new HashMap<>();
        debtors.values()
                .forEach(debtor -> debtor.bytesByPurpose.forEach((key, owed) -> all.merge(key, owed, Math::max)));
        long more = bytes - all.getOrDefault(purpose, 0L);
        if (more <= 0) {
            return true;
        }
        if (debtors.values().stream().takeWhile(debtor -> debtor != own).anyMatch(older -> older.isWaiting)) {
            return false;
        }
        return all.values().stream().mapToLong(Long::longValue).sum() + more <= limitBytes
                || debtors.entrySet().stream().noneMatch(other -> isRunning(other.getKey(), other.getValue()));
    }

    private boolean isRunning(Thread thread, Debtor debtor) {
        if (debtor.isWaiting) {
            return false;
        }
        long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
        if (cpuNanos - debtor.cpuNanos > patienceNanos / LEAST_BUSY_ONE_IN) {
            debtor.cpuNanos = cpuNanos;
            debtor.activeAtNanos = System.nanoTime();
        }
        return System.nanoTime() - debtor.activeAtNanos < patienceNanos;
    }
}
