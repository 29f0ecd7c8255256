package io.evenjoin.cli.orc;

import io.evenjoin.storage.definition.ColumnNames;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.IntFunction;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hive.ql.exec.vector.VectorizedRowBatch;
import org.apache.orc.OrcConf;
import org.apache.orc.OrcFile;
import org.apache.orc.Reader;
import org.apache.orc.RecordReader;
import org.apache.orc.TypeDescription;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.types.StructType;

/** The rows of a part of an ORC file, in the Gregorian calendar and in no time zone. */
final class OrcRows implements Iterator<InternalRow>, Closeable {
    private final Reader reader;
    private final RecordReader batches;
    private final VectorizedRowBatch batch;
    private final IntFunction<InternalRow> rows;
    private int next;

    OrcRows(PartitionedFile file, StructType required, Configuration hadoop) throws IOException {
        reader = OrcFile.createReader(
                file.toPath(),
                OrcFile.readerOptions(withCalendar(file, hadoop))
                        .useUTCTimestamp(true)
                        .convertToProlepticGregorian(true));
        TypeDescription stored = reader.getSchema();
        batches =
                reader.rows(reader.options().range(file.start(), file.length()).include(included(stored, required)));
        batch = stored.createRowBatch();
        rows = new OrcValues(file.toPath()).fields(batch.cols, stored, required);
    }

    @Override
    public boolean hasNext() {
        if (next < batch.size) {
            return true;
        }
        next = 0;
        return Uncheck.get(() -> batches.nextBatch(batch));
    }

    @Override
    public InternalRow next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return rows.apply(next++);
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(batches, reader);
    }

    /** Of the writers that name no calendar, only Java's has Julian dates. */
    private static Configuration withCalendar(PartitionedFile file, Configuration hadoop) throws IOException {
        try (Reader footer = OrcFile.createReader(file.toPath(), OrcFile.readerOptions(hadoop))) {
            Configuration own = new Configuration(hadoop);
            int writer = footer.getFileTail().getFooter().getWriter();
            OrcConf.PROLEPTIC_GREGORIAN_DEFAULT.setBoolean(
                    own, writer != OrcFile.WriterImplementation.ORC_JAVA.getId());
            return own;
        }
    }

    private static boolean[] included(TypeDescription stored, StructType required) {
        boolean[] included = new boolean[stored.getMaximumId() + 1];
        included[0] = true;
        for (int i = 0; i < stored.getChildren().size(); i++) {
            TypeDescription column = stored.getChildren().get(i);
            boolean isRequired = ColumnNames.find(stored.getFieldNames().get(i), List.of(required.names()))
                    .isPresent();
            Arrays.fill(included, column.getId(), column.getMaximumId() + 1, isRequired);
        }
        return included;
    }
}
