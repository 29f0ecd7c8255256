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
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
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

    /** What is read of one column chunk. */
    private record Sample(int column, Footer.Source source, RowGroup group, ByteSpan span) {}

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
                        List<Sample> samples = samples(open, footer, columns);
                        open.announceInOrder(samples.stream().map(Sample::span));
                        List<List<Page>> pages = columns.stream()
                                .<List<Page>>map(column -> new ArrayList<>())
                                .toList();
                        for (Sample sample : samples) {
                            ScanColumn column = columns.get(sample.column());
                            Optional<Page> page = column.isRepeated()
                                    ? firstLists(open, sample, column, decompressor)
                                    : dictionaryPage(open, sample, reader);
                            page.ifPresent(pages.get(sample.column())::add);
                        }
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

    /** In the order of the file, so that neighbours share a request to an object store. */
    private static List<Sample> samples(InputParquetFile file, Footer footer, List<ScanColumn> columns) {
        List<RowGroup> sampled = sampledGroups(footer);
        List<Sample> samples = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            Footer.Source source = footer.source(columns.get(index)).orElseThrow(() -> file.changed(null));
            boolean isList = columns.get(index).isRepeated();
            for (RowGroup group :
                    isList ? groupForLists(footer, source).stream().toList() : sampled) {
                ColumnMetaData chunk = chunkOf(group, source);
                ByteSpan span = isList
                        ? ByteSpan.of(chunk)
                        : ByteSpan.ofDictionary(chunk).first(MAX_PAGE_BYTES);
                samples.add(new Sample(index, source, group, span));
            }
        }
        samples.sort(Comparator.comparingLong(sample -> sample.span().start()));
        return samples;
    }

    private static ColumnMetaData chunkOf(RowGroup group, Footer.Source source) {
        return group.getColumns().get(source.chunkIndex()).getMeta_data();
    }

    /** A large chunk may be one giant page. */
    private static Optional<RowGroup> groupForLists(Footer footer, Footer.Source source) {
        return footer.rowGroups().stream()
                .filter(group -> group.getNum_rows() > 0)
                .filter(group -> chunkOf(group, source).getTotal_uncompressed_size() <= MAX_LIST_CHUNK_BYTES)
                .findFirst();
    }

    private static Optional<Page> dictionaryPage(InputParquetFile file, Sample sample, PageReader reader) {
        reader.open(file, sample.source().element(), chunkOf(sample.group(), sample.source()));
        return reader.dictionaryPage(MAX_PAGE_BYTES)
                .map(page -> new Page(page.values(), sample.group().getNum_rows()));
    }

    /** No file has a dictionary of whole lists, so some rows are read. */
    private static Optional<Page> firstLists(
            InputParquetFile file, Sample sample, ScanColumn column, Decompressor decompressor) {
        ColumnReader reader = new ColumnReader(column, LISTS_PER_FILE, 1, decompressor, new Presence(LISTS_PER_FILE));
        try {
            reader.open(file, sample.source(), sample.group());
            int rows = reader.nextWindowRows(LISTS_PER_FILE);
            reader.decode(rows, null, rows);
            return reader.valueBytes(0, rows) > MAX_PAGE_BYTES
                    ? Optional.empty()
                    : Optional.of(new Page(new Batch(rows, List.of(reader.take(0, rows))), rows));
        } finally {
            reader.close();
        }
    }
}
