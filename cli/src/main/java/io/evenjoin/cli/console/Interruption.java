package io.evenjoin.cli.console;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.ErrorKind;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.service.launcher.IrqHandler;

/**
 * Handles Ctrl-C and SIGTERM by cancelling the command's work, which then cleans up as after any failure. A commit that
 * is under way finishes and is reported. The JVM's default would run Spark's and Hadoop's shutdown hooks in the middle
 * of the commit.
 *
 * <p>A scheduler may signal both the process and its group, so a second signal is ignored at first. After ten seconds,
 * another one ends the process with the exit code for an unknown outcome.
 */
public final class Interruption {
    private static final Duration FORCED_EXIT_DELAY = Duration.ofSeconds(10);

    private final AtomicReference<String> received = new AtomicReference<>();

    private final AtomicReference<Long> firstNanos = new AtomicReference<>();

    private Interruption() {}

    /**
     * Runs the work. On a signal, another thread runs {@code cancel}, which must make the work fail soon. The handlers
     * stay installed afterwards, so that a late signal cannot change the exit code.
     */
    public static <T> T guard(Callable<T> work, Runnable cancel) throws Exception {
        Interruption interruption = new Interruption();
        for (String signal : List.of("INT", "TERM")) {
            new IrqHandler(signal, ignored -> interruption.receive(signal, cancel)).bind();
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
        } else if (System.nanoTime() - firstNanos.get() > FORCED_EXIT_DELAY.toNanos()) {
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
