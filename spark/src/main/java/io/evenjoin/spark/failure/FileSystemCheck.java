package io.evenjoin.spark.failure;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.store.DaemonThreads;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Fails a job whose output's file system has not answered for the timeout. */
final class FileSystemCheck implements HealthCheck {
    private static final int PROBES_PER_TIMEOUT = 20;

    private final ScheduledExecutorService prober =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("evenjoin-file-system-check"));
    private final Output output;
    private final OutageTimer outage;
    private final Consumer<EvenJoinException> onFailure;

    @SuppressWarnings("FutureReturnValueIgnored") // Should the probes ever stop, the check fails.
    FileSystemCheck(Output output, Duration timeout, Consumer<EvenJoinException> onFailure) {
        this.onFailure = onFailure;
        this.output = output;
        this.outage = new OutageTimer(timeout);
        long millis = Math.max(1, timeout.toMillis() / PROBES_PER_TIMEOUT);
        prober.scheduleWithFixedDelay(this::probe, millis, millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public Optional<EvenJoinException> check() {
        if (!outage.hasTimedOut()) {
            return Optional.empty();
        }
        EvenJoinException error = new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "The file system of " + output + " has not answered for " + outage + ".",
                "Bring its name node back, and run the same command again.");
        onFailure.accept(error);
        return Optional.of(error);
    }

    @Override
    public void close() {
        prober.shutdownNow();
    }

    private void probe() {
        if (output.isReachable()) {
            outage.end();
        }
    }
}
