package io.evenjoin.spark.failure;

import io.evenjoin.core.error.EvenJoinException;
import java.util.Optional;

/** One reason to give a job up. The {@link JobMonitor} polls it several times a second, so it must not block. */
interface HealthCheck extends AutoCloseable {
    /** The error to fail the job with, if any. */
    Optional<EvenJoinException> check();

    @Override
    default void close() {}
}
