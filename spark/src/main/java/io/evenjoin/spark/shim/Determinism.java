package io.evenjoin.spark.shim;

import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.rdd.RDD;

/**
 * What Spark promises about an RDD's partitions when it computes them again. Its scheduler knows, but the public API
 * does not say.
 */
public final class Determinism {
    private Determinism() {}

    public static boolean keepsOrder(RDD<?> rdd) {
        return rdd.outputDeterministicLevel().equals(DeterministicLevel.DETERMINATE());
    }

    /** Whether all of its partitions must be computed at once, and again at once. */
    public static boolean isBarrier(RDD<?> rdd) {
        return rdd.isBarrier();
    }
}
