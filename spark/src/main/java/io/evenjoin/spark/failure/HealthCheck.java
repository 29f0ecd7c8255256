package io.evenjoin.spark.failure;

import io.evenjoin.core.error.EvenJoinException;
import java.util.Optional;

/** One reason to give a job up. The watchdog checks it several times a second, so it must not block. */
interface HealthCheck extends AutoCloseable {
    Optional<EvenJoinException> check();

    @Override
    default void close() {}
}
