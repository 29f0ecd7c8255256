package io.evenjoin.cli.table;

import io.evenjoin.spark.failure.JobFailures;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.orc.Reader;
import org.apache.orc.TypeDescription;
import org.apache.orc.TypeDescription.Category;
import org.apache.orc.mapred.OrcStruct;
import org.apache.orc.mapred.OrcTimestamp;
import org.apache.orc.mapreduce.OrcMapreduceRecordReader;

/** ORC's timestamps may have nanoseconds, which Spark silently cuts off. Only their values tell. */
final class OrcNanoseconds {
    private static final Set<Category> TIMESTAMPS = EnumSet.of(Category.TIMESTAMP, Category.TIMESTAMP_INSTANT);

    private OrcNanoseconds() {}

    /** The positions of the columns that have some. It reads the timestamps, unless Spark wrote them. */
    static BitSet columnsOf(Reader file) throws IOException {
        TypeDescription schema = file.getSchema();
        boolean[] included = new boolean[schema.getMaximumId() + 1];
        BitSet columns = new BitSet();
        if (schema.getCategory() != Category.STRUCT
                || file.hasMetadataValue("org.apache.spark.version")
                || !include(schema, included)) {
            return columns;
        }
        try (OrcMapreduceRecordReader<OrcStruct> rows =
                new OrcMapreduceRecordReader<>(file, file.options().include(included))) {
            while (rows.nextKeyValue()) {
                OrcStruct row = rows.getCurrentValue();
                for (int i = 0; i < row.getNumFields(); i++) {
                    if (occurIn(row.getFieldValue(i))) {
                        columns.set(i);
                    }
                }
            }
        } catch (InterruptedException interrupted) {
            throw JobFailures.interrupted(interrupted);
        }
        return columns;
    }

    private static boolean include(TypeDescription type, boolean[] included) {
        included[type.getId()] = TIMESTAMPS.contains(type.getCategory());
        for (TypeDescription child : Objects.requireNonNullElse(type.getChildren(), List.<TypeDescription>of())) {
            included[type.getId()] |= include(child, included);
        }
        return included[type.getId()];
    }

    private static boolean occurIn(Object value) {
        if (value instanceof OrcStruct struct) {
            return IntStream.range(0, struct.getNumFields()).anyMatch(i -> occurIn(struct.getFieldValue(i)));
        }
        if (value instanceof Map<?, ?> map) {
            return occurIn(map.keySet()) || occurIn(map.values());
        }
        if (value instanceof Collection<?> elements) {
            return elements.stream().anyMatch(OrcNanoseconds::occurIn);
        }
        return value instanceof OrcTimestamp time && time.getNanos() % 1000 != 0;
    }
}
