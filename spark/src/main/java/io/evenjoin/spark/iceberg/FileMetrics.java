package io.evenjoin.spark.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileStatistics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.MetricsModes.MetricsMode;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.UnicodeUtil;

/** Turns a file's statistics into Iceberg's metrics, keeping for each column what the table's metrics mode asks for. */
public final class FileMetrics {
    private final List<Leaf> leaves = new ArrayList<>();

    /** A leaf column. One inside a list or a map is repeated, and Iceberg keeps only its size. */
    private record Leaf(int id, Type type, MetricsMode mode, boolean repeated) {}

    /** @param schema of the files, whose leaf columns are in its order */
    public FileMetrics(Schema schema, MetricsConfig wanted) {
        schema.columns().forEach(column -> addLeaves(column, false, schema, wanted));
    }

    public Metrics of(DataFile file) {
        Metrics metrics = new Metrics(
                file.rows(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>());
        for (int i = 0; i < leaves.size(); i++) {
            add(leaves.get(i), file.statistics().columns().get(i), metrics);
        }
        return metrics;
    }

    private void addLeaves(Types.NestedField field, boolean repeated, Schema schema, MetricsConfig wanted) {
        Type type = field.type();
        if (type.isNestedType()) {
            type.asNestedType()
                    .fields()
                    .forEach(inner -> addLeaves(inner, repeated || !type.isStructType(), schema, wanted));
        } else {
            leaves.add(new Leaf(
                    field.fieldId(), type, wanted.columnMode(schema.findColumnName(field.fieldId())), repeated));
        }
    }

    private static void add(Leaf leaf, FileStatistics.Column column, Metrics metrics) {
        if (leaf.mode() instanceof MetricsModes.None) {
            return;
        }
        metrics.columnSizes().put(leaf.id(), column.bytes());
        if (leaf.repeated()) {
            return;
        }
        metrics.valueCounts().put(leaf.id(), column.values());
        metrics.nullValueCounts().put(leaf.id(), column.nulls());
        // A column with a NaN has no bounds, and its NaNs were not counted.
        if (isFloating(leaf.type()) && (column.bounds().isPresent() || column.nulls() == column.values())) {
            metrics.nanValueCounts().put(leaf.id(), 0L);
        }
        if (!(leaf.mode() instanceof MetricsModes.Counts)) {
            column.bounds().ifPresent(bounds -> addBounds(leaf, bounds, metrics));
        }
    }

    private static void addBounds(Leaf leaf, FileStatistics.Bounds bounds, Metrics metrics) {
        int length = leaf.mode() instanceof MetricsModes.Truncate truncate ? truncate.length() : Integer.MAX_VALUE;
        Object lower = ByteBuffer.wrap(bounds.min());
        Object upper = ByteBuffer.wrap(bounds.max());
        Type type = leaf.type();
        if (type instanceof Types.DecimalType decimal) {
            lower = FileStatistics.decimal(bounds.min(), decimal.precision(), decimal.scale());
            upper = FileStatistics.decimal(bounds.max(), decimal.precision(), decimal.scale());
        } else if (type instanceof Types.StringType) {
            if (!isUtf8(bounds.min()) || !isUtf8(bounds.max())) {
                return;
            }
            lower = UnicodeUtil.truncateStringMin(new String(bounds.min(), UTF_8), length);
            upper = UnicodeUtil.truncateStringMax(new String(bounds.max(), UTF_8), length);
        } else if (isFloating(type)) {
            // Parquet's bounds do not tell the two zeros apart. Iceberg's do, and it answers MIN and MAX from them.
            lower = isZero(bounds.min(), type) ? null : lower;
            upper = isZero(bounds.max(), type) ? null : upper;
        } else if (type instanceof Types.BinaryType) {
            lower = BinaryUtil.truncateBinaryMin(ByteBuffer.wrap(bounds.min()), length);
            upper = BinaryUtil.truncateBinaryMax(ByteBuffer.wrap(bounds.max()), length);
        }
        put(metrics.lowerBounds(), leaf, lower);
        put(metrics.upperBounds(), leaf, upper);
    }

    /** A null bound is left out. One that is still bytes is encoded alike by Parquet and Iceberg. */
    private static void put(Map<Integer, ByteBuffer> bounds, Leaf leaf, Object bound) {
        if (bound != null) {
            bounds.put(
                    leaf.id(),
                    bound instanceof ByteBuffer bytes ? bytes : Conversions.toByteBuffer(leaf.type(), bound));
        }
    }

    private static boolean isFloating(Type type) {
        return type instanceof Types.FloatType || type instanceof Types.DoubleType;
    }

    private static boolean isZero(byte[] bound, Type type) {
        return Conversions.<Number>fromByteBuffer(type, ByteBuffer.wrap(bound)).doubleValue() == 0;
    }

    private static boolean isUtf8(byte[] bytes) {
        return Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8));
    }
}
