package io.evenjoin.spark.rows;

import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.rdd.RDD;

/** What Spark knows of an RDD's partitions when they are computed again. In Java, since Scala would keep it from us. */
public final class Determinism {
    private Determinism() {}

    public static boolean keepsOrder(RDD<?> rdd) {
        return rdd.outputDeterministicLevel().equals(DeterministicLevel.DETERMINATE());
    }

    public static boolean keepsRows(RDD<?> rdd) {
        return !rdd.outputDeterministicLevel().equals(DeterministicLevel.INDETERMINATE());
    }
}
