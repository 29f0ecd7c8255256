package io.evenjoin.resilience.shim;

import org.apache.spark.ShuffleDependency;
import org.apache.spark.TaskContext;
import org.apache.spark.util.collection.ExternalSorter;
import scala.Option;

/** Spark's sorter for a shuffle that orders its keys. Its constructor got checksums in Spark 4.1. */
final class KeySorter {
    private KeySorter() {}

    static <K, C> ExternalSorter<K, C, C> of(TaskContext task, ShuffleDependency<K, ?, C> shuffle) {
        return new ExternalSorter<>(task, Option.empty(), Option.empty(), shuffle.keyOrdering(), shuffle.serializer());
    }
}
