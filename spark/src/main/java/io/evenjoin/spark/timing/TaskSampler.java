package io.evenjoin.spark.timing;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Looks at the running attempts of this process several times a second, on a thread that exists only while there are any.
 * Reading a stack stops all threads. So it reads only those of sleeping tasks, and does so less often if it takes long.
 */
final class TaskSampler {
    static final TaskSampler OF_PROCESS = new TaskSampler();

    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Keeps the time in which the running tasks are stopped at about a 300th. */
    private static final int PAUSE_PER_STOP = 300;

    private static final int MAX_FRAMES = 40;

    private final Set<TimedAttempt> attempts = ConcurrentHashMap.newKeySet();
    private boolean isRunning;

    synchronized void follow(TimedAttempt attempt) {
        attempts.add(attempt);
        if (!isRunning) {
            Thread thread = new Thread(null, this::run, "evenjoin-task-sampler", 0, /* inheritThreadLocals= */ false);
            thread.setDaemon(true);
            thread.start();
            isRunning = true;
        }
    }

    void forget(TimedAttempt attempt) {
        attempts.remove(attempt);
    }

    private synchronized boolean goesOn() {
        isRunning = !attempts.isEmpty();
        return isRunning;
    }

    /**
     * A sample stands for the pause before it. That is long after a sample that read stacks, whatever the threads do by
     * then, so no activity is favoured.
     */
    private void run() {
        long pause = MIN_PAUSE_NANOS;
        for (long last = System.nanoTime(); goesOn(); ) {
            LockSupport.parkNanos(pause);
            long now = System.nanoTime();
            long stopped = 0;
            try {
                stopped = sample(now - last);
            } catch (OutOfMemoryError ofATask) {
                // The task that has filled the heap reports it. Uncaught, it would end the executor.
            }
            last = now;
            pause = Math.min(MAX_PAUSE_NANOS, Math.max(MIN_PAUSE_NANOS, (3 * pause + PAUSE_PER_STOP * stopped) / 4));
        }
    }

    /** Returns for how long it stopped the process, times the share of the tasks that could have run. */
    private long sample(long nanos) {
        List<TimedAttempt> asleep = new ArrayList<>();
        int all = 0;
        for (TimedAttempt attempt : attempts) {
            attempt.glance().ifPresentOrElse(activity -> attempt.note(activity, nanos), () -> asleep.add(attempt));
            all++;
        }
        if (asleep.isEmpty()) {
            return 0;
        }
        long[] ids =
                asleep.stream().mapToLong(attempt -> attempt.thread().getId()).toArray();
        long startNanos = System.nanoTime();
        ThreadInfo[] threads = ManagementFactory.getThreadMXBean().getThreadInfo(ids, MAX_FRAMES);
        long stopped = System.nanoTime() - startNanos;
        for (int i = 0; i < threads.length; i++) {
            if (threads[i] != null) {
                asleep.get(i).note(WaitReasons.of(threads[i]), nanos);
            }
        }
        return stopped * (all - asleep.size()) / all;
    }
}
