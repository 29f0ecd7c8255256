package io.evenjoin.spark.shim;

import org.apache.spark.scheduler.MapStatus;

/** A checksum of the rows of a map output, in any order. It is 0 if Spark's checksums are off. */
final class RowChecksums {
    private RowChecksums() {}

    static long of(MapStatus output) {
        return output.checksumValue();
    }
}
