package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.HexPacker;
import io.evenjoin.core.batch.RowFormat;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.Map;

/**
 * Collects rows for many partitions, and serialises them into frames. A row is given its frame as it is added, and its
 * values are measured while they are in the cache. So draining reads each row once, and writes it once.
 */
public final class PartitionBuffer {
    /** The partition of a row that is dropped. */
    public static final int DROP = -1;

    /** How many times the buffer holds its rows: as added, and serialised. */
    public static final int COPIES = 2;

    /**
     * The number of a dummy frame that is always full. Every partition begins with it, so that opening its first frame
     * is no special case.
     */
    private static final int FULL = 0;

    private static final int MIN_BATCHES = 4;
    private static final int MAX_RESERVED_ROWS = 1 << 22;

    private final Map<Integer, Dictionary> dictionaries;
    private final BatchBuilder encoded;
    private final long capacityBytes;
    private final int maxFrameRows;

    /** The frame that takes each partition's next row. Index 0 is for {@link #DROP}. */
    private final int[] openFrames;

    private HexPacker hex;
    private BatchBuilder rows;
    private RowFormat.Builder format;
    private byte[] serialized = new byte[0];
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
        rows = spec.newBatch(side, 0);
        encoded = spec.newBatch(side, 0);
        this.capacityBytes = capacityBytes;
        maxFrameRows = spec.tuning().batchRows();
        frameRows = new int[] {maxFrameRows};
        openFrames = new int[partitions - DROP];
    }

    public void add(Batch batch, int[] partitionOfRow) {
        Batch added = withIds(batch);
        int start = rows.rows();
        if (start == 0) {
            beginWith(added);
        }
        reserve(added.rows());
        if (rowBytes.length < added.rows()) {
            rowBytes = new long[2 * added.rows()];
        }
        added.sizeOfEachRow(rowBytes);
        assignFrames(partitionOfRow, added.rows(), start);
        Batch packed = hex.pack(added);
        format.add(packed);
        rows.append(packed);
    }

    public boolean isFull() {
        return rows.sizeBytes() >= capacityBytes;
    }

    /**
     * Empties the buffer, the frames of {@link #DROP} included. Each partition's rows keep their order. The payloads
     * are valid until it is drained again.
     */
    public void drain(Output output) {
        if (rows.rows() == 0) {
            return;
        }
        Batch batch = rows.build();
        BatchSerializer serializer = new BatchSerializer(frames);
        serializer.count(batch, frameOfRow);
        serializer.allocate(format.build(), this::arrayOfSize);
        serializer.write(batch, frameOfRow);
        for (int frame = FULL + 1; frame < frames; frame++) {
            output.accept(framePartitions[frame], frameRows[frame], frameBytes[frame], serializer.output(frame));
        }
        rows.clear();
        Arrays.fill(openFrames, FULL);
        frames = FULL + 1;
    }

    /** The first batch in the buffer decides which columns are packed as hexadecimal ids. */
    private void beginWith(Batch first) {
        HexPacker found = new HexPacker(first);
        if (hex == null || !hex.patterns().equals(found.patterns())) {
            hex = found;
            rows = new BatchBuilder(hex.pack(first).columnTypes(), dictionaries, 0);
        }
        format = hex.newFormat();
    }

    private byte[] arrayOfSize(int bytes) {
        if (serialized.length < bytes) {
            serialized = new byte[(int) Math.min(Integer.MAX_VALUE - Long.BYTES, bytes + bytes / 16L)];
        }
        return serialized;
    }

    /** Makes room for all the rows that will fit at once, if the first batches suggest that more will come. */
    private void reserve(int moreRows) {
        int needed = rows.rows() + moreRows;
        if (frameOfRow.length < needed) {
            long whenFull =
                    rows.rows() < MIN_BATCHES * maxFrameRows ? 0 : capacityBytes * rows.rows() / rows.sizeBytes();
            int room = (int) Math.max(needed + needed / 2L, Math.min(whenFull, MAX_RESERVED_ROWS) + maxFrameRows);
            frameOfRow = Arrays.copyOf(frameOfRow, room);
            rows.reserve(room - rows.rows());
        }
    }

    /** Looks values up in their column's dictionary, unless the scan has done so. */
    private Batch withIds(Batch batch) {
        for (int column : dictionaries.keySet()) {
            if (!(batch.column(column) instanceof DictionaryColumn)) {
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
