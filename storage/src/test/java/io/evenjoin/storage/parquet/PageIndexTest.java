package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.filter2.compat.FilterCompat;
import org.apache.parquet.filter2.predicate.FilterApi;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.internal.column.columnindex.ColumnIndex;
import org.apache.parquet.internal.column.columnindex.OffsetIndex;
import org.apache.parquet.schema.MessageType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PageIndexTest {
    private static final Configuration HADOOP = new Configuration();
    private static final WriterLimits LIMITS =
            new WriterLimits(1 << 13, 1 << 9, 1 << 10, 1 << 17, 1 << 12, 1 << 14, 1 << 15);

    @TempDir
    Path folder;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 30));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyDescribeEveryPageAlsoOnceFilesAreConcatenated(int seed) throws IOException {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<DataFile> files =
                write(seed % 3 == 0 ? SampleResult.randomWithEqualColumns(random) : SampleResult.random(random));
        DataFile whole = FileConcatenation.write(
                List.of(files.get(0), files.get(files.size() - 1)),
                (file, from, length) -> Arrays.copyOfRange(
                        Files.readAllBytes(folder.resolve(file.name())), (int) from, (int) from + length),
                SampleResult.filesIn(folder.resolve("whole")));

        for (DataFile file : files) {
            assertIndexes(folder.resolve(file.name()));
        }
        assertIndexes(folder.resolve("whole").resolve(whole.name()));
    }

    @Test
    void aReaderSkipsMostPagesOfOrderedRows() throws IOException {
        SampleResult sample = new SampleResult(List.of(new SampleResult.Field(
                ColumnKind.LONG,
                LEFT,
                IntStream.range(0, 4000).mapToObj(String::valueOf).toList())));
        int[] rows = IntStream.range(0, 4000).toArray();
        sample.addPairs(rows, rows);
        Path file = folder.resolve(write(sample).get(0).name());

        try (ParquetFileReader reader = open(file, FilterCompat.get(FilterApi.eq(FilterApi.longColumn("c0"), 2500L)))) {
            assertThat(reader.getRecordCount()).isEqualTo(4000);
            assertThat(reader.getFilteredRecordCount()).isBetween(1L, 1000L);
        }
    }

    private List<DataFile> write(SampleResult sample) throws IOException {
        return sample.write(folder, sample.layout().with(FileOptions.DEFAULT.withPageIndexes()), LIMITS);
    }

    static void assertIndexes(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        try (ParquetFileReader reader = open(file, FilterCompat.NOOP)) {
            MessageType schema = reader.getFileMetaData().getSchema();
            for (BlockMetaData group : reader.getRowGroups()) {
                var store = new ColumnReadStoreImpl(
                        reader.readNextRowGroup(),
                        new GroupRecordConverter(schema).getRootConverter(),
                        schema,
                        reader.getFileMetaData().getCreatedBy());
                for (ColumnChunkMetaData chunk : group.getColumns()) {
                    ColumnReader values = store.getColumnReader(
                            schema.getColumnDescription(chunk.getPath().toArray()));
                    assertThat(checkPages(bytes, reader.readOffsetIndex(chunk), reader.readColumnIndex(chunk), values))
                            .isEqualTo(group.getRowCount());
                }
            }
        }
    }

    /** Returns the rows of all the pages. */
    private static long checkPages(byte[] file, OffsetIndex offsets, ColumnIndex index, ColumnReader values)
            throws IOException {
        ColumnDescriptor column = values.getDescriptor();
        long rows = 0;
        for (int page = 0; page < offsets.getPageCount(); page++) {
            var stored =
                    new ByteArrayInputStream(file, (int) offsets.getOffset(page), offsets.getCompressedPageSize(page));
            PageHeader header = Util.readPageHeader(stored);
            assertThat(stored.available()).isEqualTo(header.getCompressed_page_size());
            assertThat(offsets.getFirstRowIndex(page)).isEqualTo(rows);
            assertThat(values.getCurrentRepetitionLevel()).isZero();
            Statistics<?> actual = Statistics.createStats(column.getPrimitiveType());
            boolean hasNaN = false;
            for (int entry = 0; entry < header.getData_page_header().getNum_values(); entry++, values.consume()) {
                rows += values.getCurrentRepetitionLevel() == 0 ? 1 : 0;
                hasNaN |= add(values, actual);
            }
            if (index != null) {
                assertThat(hasNaN).isFalse();
                assertThat(index.getNullCounts().get(page)).isEqualTo(actual.getNumNulls());
                assertThat(index.getNullPages().get(page)).isEqualTo(!actual.hasNonNullValue());
                assertWithin(
                        actual,
                        index.getMinValues().get(page),
                        index.getMaxValues().get(page));
            }
        }
        return rows;
    }

    /** Returns whether the value is NaN. */
    static boolean add(ColumnReader value, Statistics<?> statistics) {
        if (value.getCurrentDefinitionLevel() < value.getDescriptor().getMaxDefinitionLevel()) {
            statistics.incrementNumNulls();
            return false;
        }
        double number = 0;
        switch (statistics.type().getPrimitiveTypeName()) {
            case BOOLEAN -> statistics.updateStats(value.getBoolean());
            case INT32 -> statistics.updateStats(value.getInteger());
            case INT64 -> statistics.updateStats(value.getLong());
            case FLOAT -> {
                number = value.getFloat();
                statistics.updateStats(value.getFloat());
            }
            case DOUBLE -> {
                number = value.getDouble();
                statistics.updateStats(number);
            }
            case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> statistics.updateStats(value.getBinary());
        }
        return Double.isNaN(number);
    }

    private static <T extends Comparable<T>> void assertWithin(Statistics<T> actual, ByteBuffer min, ByteBuffer max) {
        if (actual.hasNonNullValue()) {
            @SuppressWarnings("unchecked")
            Statistics<T> stated = (Statistics<T>) Statistics.getBuilderForReading(actual.type())
                    .withMin(bytesOf(min))
                    .withMax(bytesOf(max))
                    .build();
            assertThat(stated.compareMinToValue(actual.genericGetMin())).isNotPositive();
            assertThat(stated.compareMaxToValue(actual.genericGetMax())).isNotNegative();
        }
    }

    private static byte[] bytesOf(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.duplicate().get(bytes);
        return bytes;
    }

    private static ParquetFileReader open(Path file, FilterCompat.Filter filter) throws IOException {
        return new ParquetFileReader(
                HadoopInputFile.fromPath(new org.apache.hadoop.fs.Path(file.toUri()), HADOOP),
                ParquetReadOptions.builder().withRecordFilter(filter).build());
    }
}
