package io.evenjoin.cli.session;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.Map;

/** A master of Kubernetes. The command's process is the driver, and starts a pod for each executor. */
final class Kubernetes {
    private static final String IMAGE = "spark.kubernetes.container.image";
    private static final String EXECUTOR_IMAGE = "spark.kubernetes.executor.container.image";

    private Kubernetes() {}

    /** Checks and completes the settings, if their master is Kubernetes. */
    static SparkSettings applyTo(SparkSettings settings) {
        if (!settings.values().getOrDefault(SparkSettings.MASTER, "").startsWith("k8s://")) {
            return settings;
        }
        requireImage(settings.values());
        // Any pod can reach the job's ports. Spark makes up the secret, and gives it to the executors.
        return settings.with(Map.of("spark.authenticate", "true")).with(settings.values());
    }

    /** Without an image, Spark would start, and then fail to make each pod. */
    private static void requireImage(Map<String, String> settings) {
        if (settings.getOrDefault(EXECUTOR_IMAGE, settings.getOrDefault(IMAGE, ""))
                .isBlank()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "The master is Kubernetes, but no image is named for the executors.",
                    "Give --conf " + IMAGE + "=IMAGE. examples/kubernetes/Dockerfile builds one.");
        }
    }
}
