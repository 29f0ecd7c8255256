package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.ColumnType;
import java.util.Arrays;
import java.util.List;

/**
 * Collects rows for many partitions, then sorts them by partition and serialises them. The sort moves one column at a
 * time, reading in order and writing at one point for each partition. That stays in the cache, which appending whole
 * rows would not.
 */
public final class PartitionBuffer {
    /** The partition of a row that is dropped. */
    public static final int DROP = -1;

    /** How many times the buffer holds its rows: as added, sorted, and serialised. */
    public static final int COPIES = 3;

    private final BatchBuilder rows;
    private final BatchBuilder sorted;
    private final BatchSerializer serializer = new BatchSerializer();
    private final int partitionCount;
    private final long capacityBytes;
    private final int frameRows;
    private int[] partitions = new int[0];

    /** Takes the serialised rows of one frame. */
    @FunctionalInterface
    public interface Output {
        void accept(int partition, int rows, long bytes, byte[] payload);
    }

    public PartitionBuffer(List<ColumnType> columnTypes, int partitionCount, long capacityBytes, int frameRows) {
        rows = new BatchBuilder(columnTypes, 0);
        sorted = new BatchBuilder(columnTypes, 0);
        this.partitionCount = partitionCount;
        this.capacityBytes = capacityBytes;
        this.frameRows = frameRows;
    }

    public void add(Batch batch, int[] partitionOfRow) {
        int start = rows.rows();
        if (partitions.length < start + batch.rows()) {
            partitions = Arrays.copyOf(partitions, 2 * (start + batch.rows()));
        }
        System.arraycopy(partitionOfRow, 0, partitions, start, batch.rows());
        rows.append(batch);
    }

    public boolean isFull() {
        return rows.sizeBytes() >= capacityBytes;
    }

    /** Empties the buffer. Each partition's rows keep their order. */
    public void drain(Output output) {
        if (rows.rows() == 0) {
            return;
        }
        int[] ends = turnPartitionsIntoPositions();
        sorted.scatter(rows.build(), partitions);
        rows.clear();
        Batch batch = sorted.build();
        for (int partition = 0; partition < partitionCount; partition++) {
            for (int from = ends[partition]; from < ends[partition + 1]; ) {
                int to = endOfFrame(batch, from, ends[partition + 1]);
                output.accept(partition, to - from, batch.sizeBytes(from, to), serializer.serialize(batch, from, to));
                from = to;
            }
        }
    }

    /** A counting sort, with the dropped rows first. Partition {@code p} ends at {@code result[p + 1]}. */
    private int[] turnPartitionsIntoPositions() {
        int count = rows.rows();
        int[] next = new int[partitionCount + 2];
        for (int row = 0; row < count; row++) {
            next[partitions[row] + 2]++;
        }
        for (int i = 1; i < next.length; i++) {
            next[i] += next[i - 1];
        }
        for (int row = 0; row < count; row++) {
            partitions[row] = next[partitions[row] + 1]++;
        }
        return next;
    }

    /** Ends a frame early if its rows are wide, because a receiver loads whole frames. */
    private int endOfFrame(Batch batch, int from, int limit) {
        int count = Math.min(limit - from, frameRows);
        while (count > 1 && batch.sizeBytes(from, from + count) > capacityBytes / 4) {
            count /= 2;
        }
        return from + count;
    }
}
