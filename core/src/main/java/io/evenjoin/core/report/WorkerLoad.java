package io.evenjoin.core.report;

import io.evenjoin.core.batch.Volume;

/**
 * One worker's load: rows it read (scanned or received) plus rows it emitted.
 *
 * @param bytesIn the size of the rows read, as column batches
 * @param bytesOut the size that the rows emitted would have as column batches, without their padding
 */
public record WorkerLoad(
        String id, String host, boolean upThroughout, long rowsIn, long rowsOut, long bytesIn, long bytesOut) {
    public long load() {
        return Math.addExact(rowsIn, rowsOut);
    }

    WorkerLoad plusOutput(Volume more) {
        return new WorkerLoad(
                id, host, upThroughout, rowsIn, rowsOut + (long) more.rows(), bytesIn, bytesOut + (long) more.bytes());
    }

    public double loadBytes() {
        return (double) bytesIn + (double) bytesOut;
    }
}
