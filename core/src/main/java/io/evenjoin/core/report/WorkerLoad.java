package io.evenjoin.core.report;

import io.evenjoin.core.batch.Volume;
import java.util.List;

/**
 * One worker's load: rows it read (scanned or received) plus rows it emitted.
 *
 * @param bytesIn the size of the rows read, as column batches
 * @param bytesOut the size that the rows emitted would have as column batches, without their padding
 * @param availableMillis for how long it had a core free for the job or ran its tasks, or 0 if that was not measured
 * @param replacements the names of the executors that took its place, whose loads and times are part of its own
 */
public record WorkerLoad(
        String id,
        String host,
        boolean upThroughout,
        long rowsIn,
        long rowsOut,
        long bytesIn,
        long bytesOut,
        long availableMillis,
        List<String> replacements) {
    /** The load of one executor whose time is not known. */
    public WorkerLoad(
            String id, String host, boolean upThroughout, long rowsIn, long rowsOut, long bytesIn, long bytesOut) {
        this(id, host, upThroughout, rowsIn, rowsOut, bytesIn, bytesOut, 0, List.of());
    }

    public long load() {
        return Math.addExact(rowsIn, rowsOut);
    }

    WorkerLoad plusOutput(Volume more) {
        return new WorkerLoad(
                id,
                host,
                upThroughout,
                rowsIn,
                rowsOut + (long) more.rows(),
                bytesIn,
                bytesOut + (long) more.bytes(),
                availableMillis,
                replacements);
    }

    boolean includes(String executor) {
        return executor.equals(id + "@" + host) || replacements.contains(executor);
    }

    public double loadBytes() {
        return (double) bytesIn + (double) bytesOut;
    }
}
