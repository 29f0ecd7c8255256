package io.evenjoin.spark.delta;

import org.apache.spark.sql.delta.DeltaOptions;
import scala.collection.immutable.Map;

/** Reads all of a write's options, which Delta hides from Scala. */
final class WriterOptions {
    private WriterOptions() {}

    static Map<String, String> of(DeltaOptions options) {
        return options.options();
    }
}
