package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.ArrayPool;
import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.HexPacker;
import io.evenjoin.core.batch.RecordReader;
import io.evenjoin.core.batch.RowFormat;
import io.evenjoin.core.batch.RowPartitioner;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.Map;

/**
 * Collects rows for many partitions, and sorts them into frames. Each batch is packed while it is in the cache, in a
 * format that holds all the rows so far. Draining then moves whole rows, into the last of those formats.
 *
 * <pre>
 *   batch --> packed batch --+--> frame of partition 0
 *   batch --> packed batch --+--> frame of partition 1
 *   ...                      +--> ...
 * </pre>
 */
public final class PartitionBuffer {
    /** The partition of a row that is dropped. */
    public static final int DROP = -1;

    /** How many times the buffer holds its rows: as added, and as frames. */
    public static final int COPIES = 2;

    /**
     * The number of a dummy frame that is always full. Every partition begins with it, so that opening its first frame
     * is no special case.
     */
    private static final int FULL = 0;

    /** The factor by which the array of packed batches grows, up to the capacity. */
    private static final int GROWTH = 4;

    private static final byte[] NONE = {};

    private final Map<Integer, Dictionary> dictionaries;
    private final BatchBuilder encoded;
    private final long capacityBytes;
    private final int maxFrameRows;

    /** The frame that takes each partition's next row. Index 0 is for {@link #DROP}. */
    private final int[] openFrames;

    private final BatchSerializer serializer = new BatchSerializer();
    private final RecordReader reader = new RecordReader();
    private final RowPartitioner partitioner = new RowPartitioner();

    /** The packed batches, one after another. */
    private byte[] added = NONE;

    /** The size of all rows in the latest format, which may be far wider than the first. */
    private long drainedBytes;

    private int addedBytes;
    private int textBytes;
    private int rows;
    private HexPacker hex;
    private RowFormat.Builder format;
    private byte[] serialized = NONE;
    private int[] frameOfRow = new int[0];
    private long[] rowBytes = new long[0];
    private int frames = FULL + 1;
    private int[] framePartitions = new int[frames];
    private int[] frameRows;
    private long[] frameBytes = new long[frames];

    /** Takes the serialised rows of one frame, with their size as a batch. */
    @FunctionalInterface
    public interface Output {
        void accept(int partition, int rows, long bytes, SerializedRows payload);
    }

    public PartitionBuffer(JoinSpec spec, Side side, int partitions, long capacityBytes) {
        dictionaries = spec.dictionaries().on(side);
        encoded = spec.newBatch(side, 0);
        this.capacityBytes = capacityBytes;
        maxFrameRows = spec.tuning().batchRows();
        frameRows = new int[] {maxFrameRows};
        openFrames = new int[partitions - DROP];
    }

    public void add(Batch batch, int[] partitionOfRow) {
        if (batch.rows() == 0) {
            return;
        }
        Batch withIds = withIds(batch);
        if (rows == 0) {
            beginWith(withIds);
        }
        if (frameOfRow.length < rows + batch.rows()) {
            frameOfRow = Arrays.copyOf(frameOfRow, rows + rows / 2 + batch.rows());
        }
        if (rowBytes.length < batch.rows()) {
            rowBytes = new long[2 * batch.rows()];
        }
        withIds.sizeOfEachRow(rowBytes);
        assignFrames(partitionOfRow, batch.rows(), rows);
        Batch packed = hex.pack(withIds);
        SerializedRows written = serializer.write(packed, format.add(packed).build(), this::growAdded, addedBytes);
        partitioner.growTo(frames);
        partitioner.count(reader.open(written), frameOfRow, rows);
        addedBytes += written.length();
        rows += batch.rows();
        textBytes += reader.textBytes();
        drainedBytes = textBytes + (long) rows * reader.format().recordBytes();
    }

    public boolean isFull() {
        return Math.max(addedBytes, drainedBytes) + (long) Integer.BYTES * rows >= capacityBytes;
    }

    /**
     * Empties the buffer, the frames of {@link #DROP} included. Each partition's rows keep their order. The payloads
     * are valid until it is drained again.
     */
    public void drain(Output output) {
        if (rows == 0) {
            return;
        }
        partitioner.allocate(format.build(), this::arrayOfSize);
        for (int at = 0, first = 0; first < rows; at = reader.end(), first += reader.rows()) {
            partitioner.write(reader.open(new SerializedRows(added, at, addedBytes - at)), frameOfRow, first, null);
        }
        for (int frame = FULL + 1; frame < frames; frame++) {
            output.accept(framePartitions[frame], frameRows[frame], frameBytes[frame], partitioner.output(frame));
        }
        partitioner.clear();
        rows = 0;
        addedBytes = 0;
        textBytes = 0;
        drainedBytes = 0;
        Arrays.fill(openFrames, FULL);
        frames = FULL + 1;
    }

    /** Leaves the arrays of a drained buffer to the thread's next user. No payload is valid afterwards. */
    public void release() {
        ArrayPool.release(added);
        ArrayPool.release(serialized);
        added = NONE;
        serialized = NONE;
    }

    /** The first batch in the buffer decides which columns are packed as hexadecimal ids. */
    private void beginWith(Batch first) {
        HexPacker found = new HexPacker(first);
        if (hex == null || !hex.patterns().equals(found.patterns())) {
            hex = found;
        }
        format = hex.newFormat();
    }

    private byte[] arrayOfSize(int bytes) {
        if (serialized.length < bytes) {
            ArrayPool.release(serialized);
            serialized = ArrayPool.borrow(bytes);
        }
        return serialized;
    }

    private byte[] growAdded(int bytes) {
        if (added.length < bytes) {
            long whenFull = Math.max(bytes, capacityBytes + Math.min(bytes - addedBytes, capacityBytes / GROWTH));
            long room = Math.min((long) GROWTH * bytes, whenFull);
            byte[] larger = ArrayPool.borrow((int) Math.min(Integer.MAX_VALUE - Long.BYTES, room));
            System.arraycopy(added, 0, larger, 0, addedBytes);
            ArrayPool.release(added);
            added = larger;
        }
        return added;
    }

    /** Looks values up in their column's dictionary, unless the scan has done so. */
    @SuppressWarnings("ReferenceEquality") // A dictionary is one object throughout a task.
    private Batch withIds(Batch batch) {
        for (int column = 0; column < batch.columns().size(); column++) {
            Dictionary own = batch.column(column) instanceof DictionaryColumn ids ? ids.dictionary() : null;
            if (own != dictionaries.get(column)) {
                encoded.clear();
                encoded.append(batch);
                return encoded.build();
            }
        }
        return batch;
    }

    private void assignFrames(int[] partitionOfRow, int count, int start) {
        for (int row = assignToOpenFrames(partitionOfRow, 0, count, start); row < count; ) {
            int frame = openFrame(partitionOfRow[row]);
            frameRows[frame] = 1;
            frameBytes[frame] = rowBytes[row];
            frameOfRow[start + row] = frame;
            row = assignToOpenFrames(partitionOfRow, row + 1, count, start);
        }
    }

    /**
     * Assigns rows to their partitions' open frames, and returns the first row whose frame is full, or {@code to}. A
     * frame of wide rows ends early, because a receiver loads whole frames.
     */
    private int assignToOpenFrames(int[] partitionOfRow, int from, int to, int start) {
        long maxBytes = capacityBytes / 4;
        int maxRows = maxFrameRows;
        int[] open = openFrames;
        int[] rowsOfFrame = frameRows;
        long[] bytesOfFrame = frameBytes;
        long[] bytesOfRow = rowBytes;
        int[] assigned = frameOfRow;
        for (int row = from; row < to; row++) {
            int frame = open[partitionOfRow[row] - DROP];
            int rowsBefore = rowsOfFrame[frame];
            long bytes = bytesOfFrame[frame] + bytesOfRow[row];
            if (rowsBefore == maxRows || bytes > maxBytes) {
                return row;
            }
            rowsOfFrame[frame] = rowsBefore + 1;
            bytesOfFrame[frame] = bytes;
            assigned[start + row] = frame;
        }
        return to;
    }

    private int openFrame(int partition) {
        if (frames == frameRows.length) {
            framePartitions = Arrays.copyOf(framePartitions, 2 * frames);
            frameRows = Arrays.copyOf(frameRows, 2 * frames);
            frameBytes = Arrays.copyOf(frameBytes, 2 * frames);
        }
        framePartitions[frames] = partition;
        openFrames[partition - DROP] = frames;
        return frames++;
    }
}
