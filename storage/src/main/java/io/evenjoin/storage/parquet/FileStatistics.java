package io.evenjoin.storage.parquet;

import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;

/**
 * A file's footer, summed over its row groups. Table formats keep these figures for each file, so that their readers
 * can skip it. They travel in the task's result, which spares the commit a read of every footer.
 *
 * @param columns one for each leaf column, in the schema's order
 */
public record FileStatistics(List<Long> rowGroupOffsets, List<Column> columns) implements Serializable {
    public static final FileStatistics NONE = new FileStatistics(List.of(), List.of());

    /**
     * One leaf column of a file.
     *
     * @param values including the nulls
     * @param min null, as is {@code max}, if there are no bounds: see {@link #bounds}
     */
    public record Column(long values, long nulls, long bytes, byte[] min, byte[] max) implements Serializable {
        /** Empty if the column holds only nulls, or has a NaN, or its bounds were too long to keep. */
        public Optional<Bounds> bounds() {
            return min == null ? Optional.empty() : Optional.of(new Bounds(min, max));
        }
    }

    /**
     * No value is outside these two, which are encoded as in Parquet's statistics. Those of a long string or binary are
     * shortened, and so need not occur in the file.
     */
    public record Bounds(byte[] min, byte[] max) {}

    /**
     * Decodes a decimal's bound. Up to 9 digits are stored as an int, up to 18 as a long, and more as big-endian bytes.
     */
    public static BigDecimal decimal(byte[] bound, int precision, int scale) {
        if (precision > 18) {
            return new BigDecimal(new BigInteger(bound), scale);
        }
        ByteBuffer number = ByteBuffer.wrap(bound).order(ByteOrder.LITTLE_ENDIAN);
        return BigDecimal.valueOf(precision > 9 ? number.getLong() : number.getInt(), scale);
    }

    static FileStatistics of(FileMetaData footer, MessageType schema) {
        List<RowGroup> groups = footer.getRow_groups();
        var leaves = schema.getColumns();
        return new FileStatistics(
                groups.stream().map(RowGroup::getFile_offset).toList(),
                IntStream.range(0, leaves.size())
                        .mapToObj(leaf -> sum(leaves.get(leaf).getPrimitiveType(), chunksOf(leaf, groups)))
                        .toList());
    }

    private static List<ColumnMetaData> chunksOf(int leaf, List<RowGroup> groups) {
        return groups.stream()
                .map(group -> group.getColumns().get(leaf).getMeta_data())
                .toList();
    }

    private static Column sum(PrimitiveType type, List<ColumnMetaData> chunks) {
        Statistics<?> bounds = Statistics.createStats(type);
        boolean bounded = true;
        long values = 0;
        long nulls = 0;
        long bytes = 0;
        for (ColumnMetaData chunk : chunks) {
            var statistics = chunk.getStatistics();
            values += chunk.getNum_values();
            nulls += statistics.getNull_count();
            bytes += chunk.getTotal_compressed_size();
            if (statistics.isSetMin_value()) {
                bounds.mergeStatistics(Statistics.getBuilderForReading(type)
                        .withMin(statistics.getMin_value())
                        .withMax(statistics.getMax_value())
                        .build());
            } else {
                // The other chunks' bounds say nothing about this one's values.
                bounded &= statistics.getNull_count() == chunk.getNum_values();
            }
        }
        return bounded && bounds.hasNonNullValue()
                ? new Column(values, nulls, bytes, bounds.getMinBytes(), bounds.getMaxBytes())
                : new Column(values, nulls, bytes, null, null);
    }
}
