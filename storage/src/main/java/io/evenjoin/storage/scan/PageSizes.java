package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.storage.scan.Splits.FileRows;
import io.evenjoin.storage.shim.SizeStatistics;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;

/**
 * Finds where a file's bytes are, if its footer does not show that. In a row group that is too large for one task, the
 * wide rows may all be at one end. And a small row group may repeat a long value in many rows.
 *
 * <pre>
 *   row group    [                                              ]
 *   pages        [][][][][][][][][           ][                 ]     of one size in bytes, but not in rows
 * </pre>
 *
 * The pages' sizes are enough, unless a page is itself too large for one task, or repeats long values. Then the column
 * chunk is decoded, by {@link RowWidths}.
 */
public final class PageSizes {
    /** A decoded column chunk is described in parts that are this many times smaller than a large one. */
    private static final int PARTS_OF_LARGE = 16;

    /** Several threads of a task may each hold the dictionary of such a column chunk. */
    private static final long MAX_SMALL_CHUNK_BYTES = 4 << 20;

    private final InputParquetFile file;
    private final Footer footer;
    private final Collection<String> fields;
    private final long largeBytes;
    private final Configuration hadoop;

    /**
     * The sizes of the consecutive parts of a row group.
     *
     * @param statedBytes the row group's size by its footer
     */
    public record Measured(InputFile file, int rowGroup, long statedBytes, List<Volume> parts) implements Serializable {
        public Volume size() {
            return parts.stream().reduce(Volume.NONE, Volume::plus);
        }
    }

    private PageSizes(
            InputParquetFile file, Footer footer, Collection<String> fields, long largeBytes, Configuration hadoop) {
        this.file = file;
        this.footer = footer;
        this.fields = fields;
        this.largeBytes = largeBytes;
        this.hadoop = hadoop;
    }

    /**
     * Measures the row groups that begin in a range. It leaves out those of which it has learnt nothing new.
     *
     * @param largeBytes the size from which a row group or a page is divided
     */
    public static List<Measured> measure(
            RowRange range, Collection<String> fields, long largeBytes, Configuration hadoop) {
        return InputParquetFile.inspect(
                        range.file(),
                        hadoop,
                        (open, footer) ->
                                Optional.of(new PageSizes(open, footer, fields, largeBytes, hadoop).measure(range)))
                .orElse(List.of());
    }

    /**
     * Like {@link Footer#rowGroupText}, but it looks into the small dictionaries that the footer leaves in doubt. A row
     * group that is then no longer in doubt is one of which {@link #measure} would learn nothing, unless it is large.
     *
     * @param skipped row groups that nobody will read
     */
    public static List<Footer.Text> textByDictionaries(
            InputFile file, Collection<String> fields, BitSet skipped, Configuration hadoop) {
        return InputParquetFile.inspect(
                        file,
                        hadoop,
                        (open, footer) -> Optional.of(
                                new PageSizes(open, footer, fields, Long.MAX_VALUE, hadoop).checkedText(skipped)))
                .orElseThrow();
    }

    /** Returns a file's rows with their parts in place of the row groups that were measured. */
    public static FileRows refine(FileRows rows, List<Measured> measured) {
        Map<Integer, List<Volume>> byGroup =
                measured.stream().collect(Collectors.toMap(Measured::rowGroup, Measured::parts));
        List<Volume> parts = new ArrayList<>();
        for (int group = 0; group < rows.rowGroupRows().length; group++) {
            Volume whole = new Volume((double) rows.rowGroupRows()[group], (double) rows.rowGroupBytes()[group]);
            List<Volume> found = byGroup.getOrDefault(group, List.of());
            boolean agrees = found.stream().mapToDouble(Volume::rows).sum() == whole.rows();
            parts.addAll(agrees ? found : List.of(whole));
        }
        return new FileRows(
                rows.file(),
                parts.stream().mapToLong(part -> (long) part.rows()).toArray(),
                parts.stream().mapToLong(part -> (long) part.bytes()).toArray());
    }

    private List<Footer.Text> checkedText(BitSet skipped) {
        List<Footer.Text> text = new ArrayList<>(footer.rowGroupText(fields));
        for (int index = 0; index < text.size(); index++) {
            RowGroup group = footer.rowGroups().get(index);
            if (text.get(index).mayBeFarLarger()
                    && !skipped.get(index)
                    && footer.chunks(group, fields).noneMatch(chunk -> staysInDoubt(group, chunk))) {
                text.set(index, new Footer.Text(text.get(index).pageBytes(), false));
            }
        }
        return text;
    }

    private boolean staysInDoubt(RowGroup group, ColumnChunk chunk) {
        ColumnMetaData metadata = chunk.getMeta_data();
        if (!isText(chunk) || !ColumnChunkSizes.mayBeFarLarger(metadata)) {
            return false;
        }
        return metadata.getTotal_uncompressed_size() > MAX_SMALL_CHUNK_BYTES
                || RowWidths.of(file, footer, group, metadata, hadoop)
                        .filter(widths -> widths.mayRepeatLongValues(ColumnChunkSizes.assumedLength(metadata)))
                        .isPresent();
    }

    private List<Measured> measure(RowRange range) {
        List<Integer> indexes = new ArrayList<>();
        long start = 0;
        for (int index = 0; index < footer.rowGroups().size(); index++) {
            long rows = footer.rowGroups().get(index).getNum_rows();
            if (start >= range.fromRow() && start < range.toRow() && rows > 0) {
                indexes.add(index);
            }
            start += rows;
        }
        file.announceInOrder(indexes.stream().map(footer.rowGroups()::get).flatMap(this::spansToRead));
        List<Measured> measured = new ArrayList<>();
        for (int index : indexes) {
            RowGroup group = footer.rowGroups().get(index);
            List<ColumnChunk> chunks = footer.chunks(group, fields).toList();
            long statedBytes = statedBytes(chunks);
            List<Volume> parts = parts(group, chunks);
            if (parts.size() > 1 || Math.round(parts.get(0).bytes()) != statedBytes) {
                measured.add(new Measured(range.file(), index, statedBytes, parts));
            }
        }
        return measured;
    }

    private Stream<ByteSpan> spansToRead(RowGroup group) {
        List<ColumnChunk> chunks = footer.chunks(group, fields).toList();
        Predicate<ColumnChunk> isWide = wideAmong(chunks);
        return chunks.stream()
                .filter(chunk ->
                        isWide.test(chunk) || (isFlat(chunk) && ColumnChunkSizes.mayBeFarLarger(chunk.getMeta_data())))
                .map(chunk -> isWide.test(chunk)
                        ? ByteSpan.of(chunk.getMeta_data())
                        : ByteSpan.ofDictionary(chunk.getMeta_data()));
    }

    private Predicate<ColumnChunk> wideAmong(List<ColumnChunk> chunks) {
        boolean isLarge = statedBytes(chunks) >= largeBytes;
        long largeChunk = largeChunkAmong(chunks);
        return chunk -> isLarge && isText(chunk) && estimate(chunk) >= largeChunk;
    }

    /** Several columns may be wide in the same rows. */
    private long largeChunkAmong(List<ColumnChunk> chunks) {
        return largeBytes
                / Math.max(1, chunks.stream().filter(PageSizes::isText).count());
    }

    private static long statedBytes(List<ColumnChunk> chunks) {
        return chunks.stream().mapToLong(PageSizes::estimate).sum();
    }

    /** Bytes that the pages do not account for are assumed to be spread evenly. */
    private List<Volume> parts(RowGroup group, List<ColumnChunk> chunks) {
        long largeChunk = largeChunkAmong(chunks);
        Predicate<ColumnChunk> isWide = wideAmong(chunks);
        Widths widths = new Widths();
        double unexplained = 0;
        for (ColumnChunk chunk : chunks) {
            boolean matters = isWide.test(chunk);
            List<Volume> pages = matters ? pages(chunk, group.getNum_rows()) : List.of();
            List<Volume> decoded =
                    isText(chunk) ? decodedIfNeeded(group, chunk, matters, pages, largeChunk) : List.of();
            widths.add(decoded.isEmpty() ? pages : decoded);
            unexplained += decoded.isEmpty()
                    ? (double) estimate(chunk)
                            - pages.stream().mapToDouble(Volume::bytes).sum()
                    : 0;
        }
        widths.add(List.of(new Volume((double) group.getNum_rows(), Math.max(0, unexplained))));
        return widths.parts();
    }

    private List<Volume> decodedIfNeeded(
            RowGroup group, ColumnChunk chunk, boolean matters, List<Volume> pages, long largeChunk) {
        ColumnMetaData metadata = chunk.getMeta_data();
        boolean hasLargePage = pages.stream().anyMatch(page -> page.bytes() >= (double) largeChunk);
        if (!matters && !ColumnChunkSizes.mayBeFarLarger(metadata)) {
            return List.of();
        }
        return RowWidths.of(file, footer, group, metadata, hadoop)
                .filter(widths -> hasLargePage
                        || widths.mayRepeatLongValues(matters ? 0 : ColumnChunkSizes.assumedLength(metadata)))
                .map(widths -> widths.decode(largeChunk / PARTS_OF_LARGE))
                .orElse(List.of());
    }

    private static boolean isText(ColumnChunk chunk) {
        return chunk.getMeta_data().getType() == Type.BYTE_ARRAY && !chunk.isSetCrypto_metadata();
    }

    /** No other column has {@link RowWidths}. */
    private static boolean isFlat(ColumnChunk chunk) {
        return chunk.getMeta_data().getPath_in_schemaSize() == 1;
    }

    private static long estimate(ColumnChunk chunk) {
        return ColumnChunkSizes.decodedBytes(chunk.getMeta_data());
    }

    /**
     * The sizes of a column chunk's pages. The offset index is preferred: it is one read, and has the decoded size of
     * dictionary-encoded values. Page headers give row counts only for a flat column.
     */
    private List<Volume> pages(ColumnChunk chunk, long rows) {
        List<Volume> indexed = indexedPages(chunk, rows);
        if (!indexed.isEmpty() || chunk.getMeta_data().getNum_values() != rows) {
            return indexed;
        }
        PageReader pages = new PageReader(null);
        pages.open(file, null, chunk.getMeta_data());
        return pages.sizes();
    }

    private List<Volume> indexedPages(ColumnChunk chunk, long rows) {
        if (!chunk.isSetOffset_index_offset()
                || SizeStatistics.valueBytes(chunk.getMeta_data()).isEmpty()) {
            return List.of();
        }
        ColumnChunkInput input = new ColumnChunkInput(1);
        input.open(file, chunk.getOffset_index_offset(), chunk.getOffset_index_length());
        OffsetIndex index = Thrift.read(new OffsetIndex(), input, input.remainingBytes(), "an index of pages");
        List<Long> bytes = SizeStatistics.valueBytesByPage(index);
        List<Volume> pages = new ArrayList<>();
        for (int page = 0; page < bytes.size(); page++) {
            long end = page + 1 < index.getPage_locationsSize()
                    ? index.getPage_locations().get(page + 1).getFirst_row_index()
                    : rows;
            pages.add(new Volume(
                    (double) (end - index.getPage_locations().get(page).getFirst_row_index()),
                    bytes.get(page).doubleValue()));
        }
        return pages;
    }

    /** Adds up the widths of the columns of one row group. */
    private static final class Widths {
        /** For each row number at which the row width changes, the change in bytes. */
        private final NavigableMap<Long, Double> steps = new TreeMap<>();

        void add(List<Volume> parts) {
            long start = 0;
            for (Volume part : parts) {
                if (part.rows() > 0) {
                    steps.merge(start, part.bytes() / part.rows(), Double::sum);
                    steps.merge(start + (long) part.rows(), -part.bytes() / part.rows(), Double::sum);
                }
                start += (long) part.rows();
            }
        }

        List<Volume> parts() {
            List<Volume> parts = new ArrayList<>();
            double width = 0;
            for (long edge : steps.headMap(steps.lastKey()).keySet()) {
                width += steps.get(edge);
                parts.add(new Volume(1, width).times((double) (steps.higherKey(edge) - edge)));
            }
            return parts;
        }
    }
}
