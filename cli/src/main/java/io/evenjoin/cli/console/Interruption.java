package io.evenjoin.cli.console;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.ErrorKind;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Handles Ctrl-C and SIGTERM. The JVM's own handling would run Spark's and Hadoop's shutdown hooks under the feet of the
 * commit. Instead the work is cancelled, and unwinds through its usual clean-up; a commit under way finishes, and is
 * reported as what it is. A scheduler may signal both the process and its group, so a repeat changes nothing; only one
 * that comes much later gives up waiting, and then the outcome is unknown.
 */
public final class Interruption {
    private static final Duration GRACE = Duration.ofSeconds(10);

    private final AtomicReference<String> received = new AtomicReference<>();

    private final AtomicReference<Long> firstNanos = new AtomicReference<>();

    private Interruption() {}

    /**
     * Does the work. On a signal, another thread runs {@code cancel}, which must make the work fail soon. The handlers
     * outlast the work, so that a signal on the way out cannot change the exit code.
     */
    public static <T> T guard(Callable<T> work, Runnable cancel) throws Exception {
        Interruption interruption = new Interruption();
        for (String signal : List.of("INT", "TERM")) {
            Signals.handle(signal, () -> interruption.receive(signal, cancel));
        }
        try {
            return work.call();
        } catch (Exception failure) {
            throw interruption.explain(failure);
        }
    }

    private void receive(String signal, Runnable cancel) {
        if (firstNanos.compareAndSet(null, System.nanoTime())) {
            received.set(signal);
            cancel.run();
        } else if (System.nanoTime() - firstNanos.get() > GRACE.toNanos()) {
            Runtime.getRuntime().halt(ErrorKind.UNKNOWN_OUTCOME.exitCode());
        }
    }

    private Exception explain(Exception failure) {
        if (received.get() == null || JobFailures.of(failure).code() == ErrorCode.COMMIT_UNKNOWN) {
            return failure;
        }
        return new EvenJoinException(
                ErrorCode.INTERRUPTED,
                "Stopped by SIG" + received.get() + ". Nothing was committed.",
                "Run the command again to start over.",
                failure);
    }
}
