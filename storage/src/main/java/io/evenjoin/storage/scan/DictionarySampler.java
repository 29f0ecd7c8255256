package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.key.GroupByHash;
import io.evenjoin.core.key.KeyHash;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * Chooses a job's {@link Dictionary} for a column of text, from the dictionary pages of a few row groups. Whoever wrote
 * the files has already found the values that repeat, so no row is read.
 *
 * <pre>
 *   page 1   US DE FR
 *   page 2   US FR TV      -->   US FR DE TV      the values of several pages first, and then as they were met
 *   page 3   DE US
 * </pre>
 */
public final class DictionarySampler {
    /** The most files to sample, which is enough to cover a table from end to end. */
    public static final int MAX_FILES = 8;

    /** The rows of a file whose dictionary pages are read. A value that is not among them is too rare to matter. */
    private static final long ROWS_PER_FILE = 256_000;

    private static final int MAX_PAGES_PER_FILE = 32;
    private static final int MAX_PAGE_BYTES = 2 << 20;

    private static final int LISTS_PER_FILE = 2048;
    private static final int MAX_LIST_CHUNK_BYTES = 16 << 20;

    /** A dictionary pays only if the average value occurs in at least this many of the sampled rows. */
    private static final int MIN_ROWS_PER_VALUE = 4;

    /** A row group's dictionary page, and the number of its rows. */
    public record Page(Batch values, long rows) {}

    private DictionarySampler() {}

    /**
     * Returns some of a file's dictionary pages for each column. A file that cannot be read now has none: the scan will
     * wait for it, or say what is wrong with it.
     */
    public static List<List<Page>> pages(InputFile file, List<ScanColumn> columns, Configuration hadoop) {
        List<List<Page>> none = columns.stream().map(column -> List.<Page>of()).toList();
        try (Decompressor decompressor = new Decompressor(hadoop)) {
            PageReader reader = new PageReader(decompressor);
            return InputParquetFile.inspect(file, hadoop, (open, footer) -> {
                        List<List<Page>> pages = new ArrayList<>(none);
                        IntConsumer read = index ->
                                pages.set(index, pages(open, footer, columns.get(index), reader, decompressor));
                        IntPredicate isList = index -> columns.get(index).isRepeated();
                        open.announce(dictionarySpans(footer, columns));
                        IntStream.range(0, columns.size())
                                .filter(isList.negate())
                                .forEach(read);
                        open.announce(listSpans(footer, columns));
                        IntStream.range(0, columns.size()).filter(isList).forEach(read);
                        return Optional.of(pages);
                    })
                    .orElse(none);
        } catch (UncheckedIOException | EvenJoinException unreadable) {
            return none;
        }
    }

    /** Returns the values that are in most pages, unless they repeat too seldom or are a small part of all. */
    public static Optional<Dictionary> choose(List<Page> pages, long maxBytes) {
        GroupByHash distinct = new GroupByHash(List.of(ColumnType.BYTES), KeyHash.random());
        List<int[]> idsByPage =
                pages.stream().map(page -> distinct.groupIds(page.values())).toList();
        long rows = pages.stream().mapToLong(Page::rows).sum();
        if (distinct.size() == 0 || (long) distinct.size() * MIN_ROWS_PER_VALUE > rows) {
            return Optional.empty();
        }
        int[] sightings = new int[distinct.size()];
        idsByPage.forEach(ids -> Arrays.stream(ids).forEach(id -> sightings[id]++));
        BytesColumn values = (BytesColumn) distinct.keys().column(0);
        int[] order = IntStream.concat(
                        IntStream.range(0, sightings.length).filter(id -> sightings[id] > 1),
                        IntStream.range(0, sightings.length).filter(id -> sightings[id] == 1))
                .toArray();
        int kept = 0;
        long keptSightings = 0;
        for (long bytes = 0; kept < Math.min(order.length, Dictionary.MAX_ENTRIES); kept++) {
            bytes += values.sizeBytes(order[kept], order[kept] + 1);
            if (bytes > maxBytes) {
                break;
            }
            keptSightings += sightings[order[kept]];
        }
        return 2 * keptSightings < Arrays.stream(sightings).asLongStream().sum()
                ? Optional.empty()
                : Optional.of(new Dictionary(values, Arrays.copyOf(order, kept)));
    }

    /**
     * Returns a limit for {@link #choose} under which the dictionaries of all these columns stay within a total. What
     * a column of few values does not need goes to the others, but no column gets more than half.
     */
    public static long maxBytesOfEach(List<List<Page>> byColumn, long totalBytes) {
        long[] needs = byColumn.stream()
                .mapToLong(pages -> pages.stream()
                        .mapToLong(
                                page -> page.values().sizeBytes(0, page.values().rows()))
                        .sum())
                .sorted()
                .toArray();
        long left = totalBytes;
        int served = 0;
        while (served < needs.length - 1 && needs[served] <= left / (needs.length - served)) {
            left -= needs[served++];
        }
        return Math.min(totalBytes / 2, left / Math.max(1, needs.length - served));
    }

    /** Returns at most {@code most} elements, at even distances. */
    public static <T> List<T> evenlySpaced(List<T> all, int most) {
        int count = Math.min(most, all.size());
        return IntStream.range(0, count)
                .mapToObj(i -> all.get((int) ((long) i * all.size() / count)))
                .toList();
    }

    private static List<RowGroup> sampledGroups(Footer footer) {
        long meanRows = (long) Arrays.stream(footer.rowGroupRows()).average().orElse(0);
        return evenlySpaced(footer.rowGroups(), (int) Math.min(MAX_PAGES_PER_FILE, ROWS_PER_FILE / (meanRows + 1) + 1));
    }

    private static Stream<ByteSpan> dictionarySpans(Footer footer, List<ScanColumn> columns) {
        return columns.stream()
                .filter(column -> !column.isRepeated())
                .flatMap(column -> footer.source(column).stream())
                .flatMap(source -> sampledGroups(footer).stream()
                        .map(group -> group.getColumns().get(source.chunkIndex())))
                .map(chunk -> ByteSpan.ofDictionary(chunk.getMeta_data()).first(MAX_PAGE_BYTES));
    }

    private static Stream<ByteSpan> listSpans(Footer footer, List<ScanColumn> columns) {
        return columns.stream()
                .filter(ScanColumn::isRepeated)
                .flatMap(column -> footer.source(column).stream())
                .flatMap(source -> groupForLists(footer, source).stream()
                        .map(group -> group.getColumns().get(source.chunkIndex())))
                .map(chunk -> ByteSpan.of(chunk.getMeta_data()));
    }

    /** A large chunk may be one giant page. */
    private static Optional<RowGroup> groupForLists(Footer footer, Footer.Source source) {
        return footer.rowGroups().stream()
                .filter(group -> group.getNum_rows() > 0)
                .filter(group -> group.getColumns()
                                .get(source.chunkIndex())
                                .getMeta_data()
                                .getTotal_uncompressed_size()
                        <= MAX_LIST_CHUNK_BYTES)
                .findFirst();
    }

    private static List<Page> pages(
            InputParquetFile file, Footer footer, ScanColumn column, PageReader reader, Decompressor decompressor) {
        Footer.Source source = footer.source(column).orElseThrow(() -> file.changed(null));
        if (column.isRepeated()) {
            return firstLists(file, footer, source, column, decompressor);
        }
        List<Page> pages = new ArrayList<>();
        for (RowGroup group : sampledGroups(footer)) {
            ColumnMetaData chunk = group.getColumns().get(source.chunkIndex()).getMeta_data();
            reader.open(file, source.element(), chunk);
            reader.dictionaryPage(MAX_PAGE_BYTES)
                    .ifPresent(page -> pages.add(new Page(page.values(), group.getNum_rows())));
        }
        return pages;
    }

    /** No file has a dictionary of whole lists, so some rows are read. */
    private static List<Page> firstLists(
            InputParquetFile file, Footer footer, Footer.Source source, ScanColumn column, Decompressor decompressor) {
        Optional<RowGroup> sampled = groupForLists(footer, source);
        if (sampled.isEmpty()) {
            return List.of();
        }
        ColumnReader reader = new ColumnReader(column, LISTS_PER_FILE, 1, decompressor, new Presence(LISTS_PER_FILE));
        try {
            reader.open(file, source, sampled.get());
            int rows = reader.nextWindowRows(LISTS_PER_FILE);
            reader.decode(rows, null, rows);
            return reader.valueBytes(0, rows) > MAX_PAGE_BYTES
                    ? List.of()
                    : List.of(new Page(new Batch(rows, List.of(reader.take(0, rows))), rows));
        } finally {
            reader.close();
        }
    }
}
