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

/** Rings when the output's file system has stopped answering. */
final class FileSystemCheck implements HealthCheck {
    private static final int ASKS_PER_PATIENCE = 20;

    private final ScheduledExecutorService asker =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("evenjoin-store-watch"));
    private final Output output;
    private final OutageTimer outage;

    @SuppressWarnings("FutureReturnValueIgnored") // Should asking ever fail for good, the alarm rings.
    FileSystemCheck(Output output, Duration patience) {
        this.output = output;
        this.outage = new OutageTimer(patience);
        long millis = Math.max(1, patience.toMillis() / ASKS_PER_PATIENCE);
        asker.scheduleWithFixedDelay(this::ask, millis, millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public Optional<EvenJoinException> check() {
        return outage.hasOutlastedPatience()
                ? Optional.of(new EvenJoinException(
                        ErrorCode.TOO_FEW_MACHINES,
                        "The file system of " + output + " has not answered for " + outage + ".",
                        "Bring its name node back, and run the same command again."))
                : Optional.empty();
    }

    @Override
    public void close() {
        asker.shutdownNow();
    }

    private void ask() {
        if (output.isReachable()) {
            outage.end();
        }
    }
}
