package io.evenjoin.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;

/** Reads a sample's files with parquet-java and DuckDB, which share no code with the writer. */
record ReadBack(SampleResult sample, Path folder, List<DataFile> files) {
    private static final Configuration HADOOP = new Configuration();

    void assertExact() throws IOException, SQLException {
        Map<List<String>, Long> expected = sample.expectedRows();
        assertSame("parquet-java", readWithParquetJava(), expected);
        assertSame("DuckDB", readWithDuckDb(), expected);
    }

    List<BlockMetaData> rowGroups() throws IOException {
        List<BlockMetaData> groups = new ArrayList<>();
        for (DataFile file : files) {
            try (ParquetFileReader reader = open(file)) {
                groups.addAll(reader.getRowGroups());
            }
        }
        return groups;
    }

    long bytes() {
        return files.stream().mapToLong(DataFile::bytes).sum();
    }

    private static void assertSame(String reader, Map<List<String>, Long> actual, Map<List<String>, Long> expected) {
        assertThat(expected.keySet().stream()
                        .filter(row -> !expected.get(row).equals(actual.get(row)))
                        .limit(3))
                .as("rows that %s misses or miscounts", reader)
                .isEmpty();
        assertThat(actual.size()).as("distinct rows that %s reads", reader).isEqualTo(expected.size());
    }

    private ParquetFileReader open(DataFile file) throws IOException {
        return new ParquetFileReader(
                HadoopInputFile.fromPath(
                        new org.apache.hadoop.fs.Path(
                                folder.resolve(file.name()).toUri()),
                        HADOOP),
                ParquetReadOptions.builder().usePageChecksumVerification(true).build());
    }

    private Map<List<String>, Long> readWithParquetJava() throws IOException {
        Map<List<String>, Long> rows = new HashMap<>();
        for (DataFile file : files) {
            assertThat(folder.resolve(file.name())).hasSize(file.bytes());
            try (ParquetFileReader reader = open(file)) {
                assertThat(reader.getRecordCount()).isEqualTo(file.rows());
                MessageType schema = reader.getFileMetaData().getSchema();
                List<Group> all = new ArrayList<>();
                for (BlockMetaData rowGroup : reader.getRowGroups()) {
                    List<Group> records = records(schema, reader.readNextRowGroup());
                    all.addAll(records);
                    records.forEach(row -> rows.merge(texts(row), 1L, Long::sum));
                    for (int field = 0; field < sample.fields.size(); field++) {
                        assertStatistics(rowGroup.getColumns().get(field).getStatistics(), records, field);
                    }
                }
                if (!file.statistics().equals(FileStatistics.NONE)) {
                    assertThat(file.statistics().rowGroupOffsets())
                            .isEqualTo(reader.getRowGroups().stream()
                                    .map(BlockMetaData::getStartingPos)
                                    .toList());
                    for (int field = 0; field < sample.fields.size(); field++) {
                        assertStatistics(reported(file, schema, field), all, field);
                    }
                }
            }
        }
        return rows;
    }

    /** The statistics that the writer reported for a whole file. */
    private static Statistics<?> reported(DataFile file, MessageType schema, int field) {
        FileStatistics.Column column = file.statistics().columns().get(field);
        return Statistics.getBuilderForReading(schema.getColumns().get(field).getPrimitiveType())
                .withNumNulls(column.nulls())
                .withMin(column.min())
                .withMax(column.max())
                .build();
    }

    private static List<Group> records(MessageType schema, PageReadStore pages) {
        RecordReader<Group> reader =
                new ColumnIOFactory().getColumnIO(schema).getRecordReader(pages, new GroupRecordConverter(schema));
        return IntStream.range(0, (int) pages.getRowCount())
                .mapToObj(row -> reader.read())
                .toList();
    }

    private List<String> texts(Group row) {
        return IntStream.range(0, sample.fields.size())
                .mapToObj(field -> sample.fields.get(field).kind().text(row, field))
                .toList();
    }

    /** Bounds must be exact, except for long binaries, which may be truncated, and zeros, which cover both signs. */
    private <T extends Comparable<T>> void assertStatistics(Statistics<T> statistics, List<Group> records, int field) {
        ColumnKind kind = sample.fields.get(field).kind();
        List<Object> entries = new ArrayList<>();
        records.forEach(row -> addEntries(kind, row, field, entries));
        @SuppressWarnings("unchecked")
        List<T> values = entries.stream()
                .filter(Objects::nonNull)
                .map(value -> (T) value)
                .toList();
        assertThat(statistics.getNumNulls()).isEqualTo(entries.size() - values.size());
        boolean hasNaN = values.contains(Double.NaN) || values.contains(Float.NaN);
        assertThat(statistics.hasNonNullValue()).isEqualTo(!values.isEmpty() && !hasNaN);
        if (statistics.hasNonNullValue()) {
            Comparator<T> order = statistics.comparator();
            assertBound(statistics.genericGetMin(), values.stream().min(order).orElseThrow(), order);
            assertBound(statistics.genericGetMax(), values.stream().max(order).orElseThrow(), order.reversed());
        }
    }

    private static <T> void assertBound(T bound, T least, Comparator<T> order) {
        boolean cut = least instanceof Binary binary && binary.length() > 64;
        boolean zero = least instanceof Number number && number.doubleValue() == 0;
        assertThat(order.compare(bound, least)).as("%s bounds %s", bound, least).isLessThanOrEqualTo(0);
        if (!cut && !zero) {
            assertThat(bound).isEqualTo(least);
        }
    }

    private static void addEntries(ColumnKind kind, Group row, int field, List<Object> entries) {
        if (row.getFieldRepetitionCount(field) == 0) {
            entries.add(null);
            return;
        }
        switch (kind) {
            case BOOLEAN -> entries.add(row.getBoolean(field, 0));
            case INT -> entries.add(row.getInteger(field, 0));
            case LONG -> entries.add(row.getLong(field, 0));
            case FLOAT -> entries.add(row.getFloat(field, 0));
            case DOUBLE -> entries.add(row.getDouble(field, 0));
            case STRING, BINARY, DECIMAL -> entries.add(row.getBinary(field, 0));
            case LIST -> {
                Group list = row.getGroup(field, 0);
                if (list.getFieldRepetitionCount(0) == 0) {
                    entries.add(null);
                }
                for (int i = 0; i < list.getFieldRepetitionCount(0); i++) {
                    addEntries(ColumnKind.INT, list.getGroup(0, i), 0, entries);
                }
            }
        }
    }

    private Map<List<String>, Long> readWithDuckDb() throws SQLException {
        String columns = IntStream.range(0, sample.fields.size())
                .mapToObj(field -> sample.fields.get(field).kind().duckDbText.formatted("c" + field))
                .collect(Collectors.joining(", "));
        Map<List<String>, Long> rows = new HashMap<>();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement();
                ResultSet result = statement.executeQuery("SELECT " + columns + " FROM '" + folder + "/*.parquet'")) {
            while (result.next()) {
                String[] row = new String[sample.fields.size()];
                for (int field = 0; field < row.length; field++) {
                    row[field] = Objects.toString(result.getObject(field + 1), null);
                }
                rows.merge(Arrays.asList(row), 1L, Long::sum);
            }
        }
        return rows;
    }
}
