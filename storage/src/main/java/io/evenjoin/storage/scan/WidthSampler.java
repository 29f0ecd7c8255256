package io.evenjoin.storage.scan;

import com.github.luben.zstd.Zstd;
import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.key.GroupByHash;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.stream.StoredWidth;
import io.evenjoin.storage.store.Concurrently;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * Estimates a table's {@link StoredWidth} from a few windows of neighbouring rows that lie far apart. A value that is in
 * several windows is common everywhere, and will be a short id in any order. One that repeats in a single window is cheap
 * only while its rows stay together.
 *
 * <pre>
 *   window 1   country: US DE US US    visit: a a a b
 *   window 2   country: DE US FR US    visit: x y x y      a shuffle would store 8 visits, where the input has 4
 * </pre>
 */
public final class WidthSampler {
    private static final int WINDOWS = 4;
    private static final int WINDOW_ROWS = 2048;
    private static final int MAX_WINDOW_BYTES = 1 << 20;
    private static final int MAX_COLUMNS = 32;
    private static final long MAX_READER_BYTES = 48 << 20;

    /** Columns that are stored in more than this part of their size in memory have little to lose or to gain. */
    private static final double COMPACT = 0.25;

    /** The writer stores a column of so few values as ids. */
    private static final int DICTIONARY_ENTRIES = 1 << 15;

    private WidthSampler() {}

    /** Empty if the table is not stored compactly, or cannot be read now: the scan will wait for it, or say what is wrong. */
    public static Optional<StoredWidth> of(
            List<InputFile> files, long rows, List<ScanColumn> all, Configuration hadoop) {
        List<ScanColumn> columns = DictionarySampler.evenlySpaced(all, MAX_COLUMNS);
        List<List<Batch>> windows = Failable.get(() -> Concurrently.map(
                        IntStream.range(0, files.isEmpty() ? 0 : WINDOWS)
                                .boxed()
                                .toList(),
                        window -> read(files, (window + 0.5) * files.size() / WINDOWS, columns, hadoop)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        return windows.size() < 2
                ? Optional.empty()
                : Optional.of(IntStream.range(0, columns.size())
                        .mapToObj(column -> ofColumn(
                                windows.stream().map(each -> each.get(column)).toList(), rows))
                        .reduce(StoredWidth.NONE, StoredWidth::plus)
                        .times((double) all.size() / Math.max(1, columns.size())));
    }

    /** @param place a file's index, and a fraction of its rows */
    private static Optional<List<Batch>> read(
            List<InputFile> files, double place, List<ScanColumn> columns, Configuration hadoop) {
        try (Decompressor decompressor = new Decompressor(hadoop)) {
            return InputParquetFile.inspect(files.get((int) place), hadoop, (file, footer) -> {
                long skipped = (long) (place
                        % 1
                        * (double) Arrays.stream(footer.rowGroupRows()).sum());
                for (RowGroup group : footer.rowGroups()) {
                    if (skipped < group.getNum_rows()) {
                        // Skipping has a price, and only windows of one row group need it.
                        boolean isAlone = footer.rowGroups().size() * files.size() >= WINDOWS;
                        return new Window(file, footer, group, isAlone ? 0 : skipped, decompressor).read(columns);
                    }
                    skipped -= group.getNum_rows();
                }
                return Optional.empty();
            });
        } catch (UncheckedIOException | EvenJoinException unreadable) {
            return Optional.empty();
        }
    }

    private record Window(
            InputParquetFile file, Footer footer, RowGroup group, long firstRow, Decompressor decompressor) {
        /** Returns a batch for each column. They are read one after another, so that only one holds its pages. */
        Optional<List<Batch>> read(List<ScanColumn> columns) {
            List<ColumnMetaData> chunks = columns.stream()
                    .map(column ->
                            group.getColumns().get(source(column).chunkIndex()).getMeta_data())
                    .toList();
            double stored = chunks.stream()
                    .mapToDouble(ColumnMetaData::getTotal_compressed_size)
                    .sum();
            boolean mayBeCompact = stored
                            < COMPACT
                                    * chunks.stream()
                                            .mapToDouble(ColumnChunkSizes::decodedBytes)
                                            .sum()
                    || chunks.stream().anyMatch(ColumnChunkSizes::mayBeFarLarger);
            return mayBeCompact
                            && chunks.stream().allMatch(chunk -> ColumnChunkSizes.heldBytes(chunk) <= MAX_READER_BYTES)
                    ? Optional.of(columns.stream().map(this::read).toList())
                    : Optional.empty();
        }

        private Footer.Source source(ScanColumn column) {
            return footer.source(column).orElseThrow(() -> file.changed(null));
        }

        private Batch read(ScanColumn column) {
            ColumnReader reader =
                    new ColumnReader(column, WINDOW_ROWS, MAX_COLUMNS, decompressor, new Presence(WINDOW_ROWS));
            try {
                reader.open(file, source(column), group);
                reader.skip(firstRow);
                int rows = reader.nextWindowRows(WINDOW_ROWS);
                reader.decode(rows, null, rows);
                while (rows > 1 && reader.valueBytes(0, rows) > MAX_WINDOW_BYTES) {
                    rows /= 2;
                }
                return new Batch(rows, List.of(reader.take(0, rows)));
            } finally {
                reader.close();
            }
        }
    }

    private static StoredWidth ofColumn(List<Batch> windows, long tableRows) {
        GroupByHash values = new GroupByHash(windows.get(0).columnTypes(), KeyHash.random());
        List<int[]> ids = windows.stream()
                .map(window -> Arrays.copyOf(values.groupIds(window), window.rows()))
                .toList();
        int[] sightings = new int[values.size()];
        ids.forEach(ofWindow -> Arrays.stream(ofWindow).distinct().forEach(id -> sightings[id]++));
        double rows = windows.stream().mapToInt(Batch::rows).sum();
        double localRows = (double) ids.stream()
                .flatMapToInt(Arrays::stream)
                .filter(id -> sightings[id] == 1)
                .count();
        double localValues =
                (double) Arrays.stream(sightings).filter(count -> count == 1).count();
        double valuesInTable = values.size() - localValues + localValues * Math.max(1, (double) tableRows / rows);
        if (valuesInTable <= DICTIONARY_ENTRIES) {
            return new StoredWidth(bytesToTellApart(valuesInTable), 0);
        }
        double valueBytes = storedBytesOfEach(values.keys().column(0), values.size());
        return new StoredWidth(
                ((rows - localRows) * bytesToTellApart(values.size()) + localRows * valueBytes) / rows,
                (localRows - localValues) * valueBytes / rows);
    }

    private static double storedBytesOfEach(Column values, int count) {
        if (values instanceof BytesColumn text) {
            byte[] bytes = Arrays.copyOfRange(text.bytes(), text.offsets()[0], text.offsets()[count]);
            return (double) Zstd.compress(bytes, 1).length / count;
        }
        LongSummaryStatistics range =
                Arrays.stream(((LongColumn) values).values(), 0, count).summaryStatistics();
        return bytesToTellApart((double) range.getMax() - (double) range.getMin() + 1);
    }

    private static double bytesToTellApart(double values) {
        return Math.log(Math.max(1, values)) / Math.log(256);
    }
}
