package io.evenjoin.spark.shim;

import org.apache.spark.scheduler.MapStatus;

/** Spark 3.5 and 4.0 have no checksum of the rows of a map output. */
final class RowChecksums {
    private RowChecksums() {}

    static long of(MapStatus output) {
        return 0;
    }
}
