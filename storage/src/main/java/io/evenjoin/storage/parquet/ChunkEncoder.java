package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import io.evenjoin.storage.parquet.EncodingChooser.Choice;
import io.evenjoin.storage.parquet.PageCompressor.Effort;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Builds one leaf column's chunks, a buffer at a time. A buffer usually becomes one page. A span that repeats too often
 * for one page fills several identical pages, which are encoded and compressed once.
 *
 * <p>The {@link EncodingChooser} gives a chunk its encoding when the first value arrives, and another if the dictionary
 * overflows or the rows begin to repeat more. A choice serves a few chunks of similar rows. A chunk may leave its
 * dictionary, but never begins one after a page of other values: Spark sets a dictionary for a whole batch, and might
 * misread those. In a list, even pages without values must then have the dictionary's encoding, because Spark makes
 * room for a batch's ids only by those pages.
 */
final class ChunkEncoder {
    /** Values that repeat more often than this are never expanded, not even for a trial. */
    private static final int MAX_EXPANSION = 32;

    private static final double REPEATS_FOR_NEW_CHOICE = 1.5;
    private static final int CHUNKS_PER_CHOICE = 4;

    /**
     * With fewer distinct values, an ordinary dictionary is smaller than a {@link DeBruijnDictionary}, which has an
     * entry for every row.
     */
    private static final int MIN_DE_BRUIJN_VALUES = 256;

    private final LeafBuffer leaf;
    private final IndexList rows;
    private final PageEncoder pageEncoder;
    private final int pageBytes;
    private final SearchBudget searchBudget = new SearchBudget();
    private OpenChunk chunk;

    /** The latest choice, how often a row occurred when it was made, and how many more chunks it may serve. */
    private Choice latest;

    private double latestRepeats;
    private int chunksLeft;

    /** What {@link #repeats} returns for the buffered rows, or zero until it is asked. */
    private double repeats;

    /** The bounds of the buffer that is being encoded, or null. */
    private Statistics bufferBounds;

    private static final class OpenChunk {
        final ColumnChunkStatistics statistics;
        final List<Page> pages = new ArrayList<>();
        final PageIndex index = new PageIndex();
        final Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
        long entries;
        long bytes;

        /** Null until a buffer has a value. */
        Choice choice;

        /** Null unless the chunk began with a dictionary encoding. */
        ChunkDictionary dictionary;

        /** The entries of its dictionary, if its first pages came {@linkplain #beginWithIds with their ids}. */
        Values givenEntries;

        /** Until a list's chunk has a value, its pages as they must be if it gets a dictionary. */
        final List<PageEncoder.DataPage> beforeDictionary = new ArrayList<>();

        OpenChunk(PrimitiveType type) {
            statistics = new ColumnChunkStatistics(type);
        }
    }

    /** @param rows the order of the leaf's buffered rows in the result */
    ChunkEncoder(LeafBuffer leaf, IndexList rows, PageEncoder pageEncoder, int pageBytes) {
        this.leaf = leaf;
        this.rows = rows;
        this.pageEncoder = pageEncoder;
        this.pageBytes = pageBytes;
        this.chunk = new OpenChunk(leaf.values().type());
    }

    LeafBuffer leaf() {
        return leaf;
    }

    /** The rows by which an encoding is chosen. */
    IndexList rows() {
        return rows.withoutPadding();
    }

    long heldBytes() {
        return chunk.bytes + (chunk.dictionary == null ? 0 : chunk.dictionary.heldBytes());
    }

    /** Whether the buffered rows repeat so much that only a dictionary will do. Booleans cannot have one. */
    boolean needsDictionary() {
        return repeats() > MAX_EXPANSION && !leaf.values().is(PrimitiveTypeName.BOOLEAN);
    }

    /** False if expanding the buffered rows is so costly that it is better to start a new row group. */
    boolean acceptsBuffer() {
        return chunk.choice == null
                || chunk.choice.encoding().isDictionary()
                || !needsDictionary()
                || repeats() * (double) leaf.values().heldBytes() <= pageBytes;
    }

    /**
     * Keeps the chunk's encoding if it still suits the buffered rows, or gives a new chunk that of the previous one.
     * Returns false if neither will do; {@link #use} must then be called before the buffer is encoded.
     */
    boolean keepsOrResumesChoice(boolean last) {
        if (leaf.definedCount() == 0) {
            return true;
        }
        if (chunk.choice != null) {
            return chunk.choice.encoding().isDictionary()
                    ? chunk.dictionary.entries().count() <= chunk.choice.maxEntries() || needsDictionary()
                    : repeats() <= REPEATS_FOR_NEW_CHOICE * latestRepeats;
        }
        boolean similar = Math.max(repeats() / latestRepeats, latestRepeats / repeats()) <= REPEATS_FOR_NEW_CHOICE;
        if (awaitsTrial() || !similar || needsDictionary() || last) {
            return false;
        }
        chunksLeft--;
        begin(latest, false);
        return true;
    }

    /** Whether no page has a value yet, so that any encoding may be chosen. */
    boolean isNew() {
        return chunk.choice == null && chunk.givenEntries == null;
    }

    /** Whether the chunk has no encoding yet, and cannot have that of the previous one. */
    boolean awaitsTrial() {
        return chunk.choice == null
                && (chunksLeft == 0 || (!isNew() && latest.encoding().isDictionary()));
    }

    /** Gives a new chunk a dictionary, whose entries the caller must add before it ends. Buffered values get no ids in it. */
    Values beginWithIds() {
        chunk.givenEntries = new Values(leaf.values().type());
        return chunk.givenEntries;
    }

    /** Adds a page of ids or of nulls that was made elsewhere. */
    void addWithoutBounds(PageEncoder.DataPage page) {
        bufferBounds = null;
        add(page);
    }

    /** @param last whether no further buffer will follow in this chunk */
    void use(Choice choice, boolean last) {
        latest = choice;
        latestRepeats = repeats();
        chunksLeft = CHUNKS_PER_CHOICE - 1;
        begin(choice, last);
    }

    void encodeBuffer(PageMemory memory) {
        Choice choice = chunk.choice == null ? Choice.PLAIN : chunk.choice;
        if (choice.encoding().isDictionary()) {
            pageEncoder.lookUp(chunk.dictionary, leaf.values(), pageEncoder.definedEntries(leaf), leaf.definedCount());
        } else {
            leaf.values().decode();
        }
        // A dictionary's entries give the chunk's bounds. Only those of integers cost nothing more for each buffer.
        boolean areIntegers =
                leaf.values().is(PrimitiveTypeName.INT32) || leaf.values().is(PrimitiveTypeName.INT64);
        bufferBounds = areIntegers || !choice.encoding().isDictionary()
                ? chunk.statistics.addAndBound(
                        leaf.values(), () -> pageEncoder.definedEntries(leaf), leaf.definedCount())
                : null;
        if (choice.searchesSomePages()) {
            encodeWithinBudget(choice.encoding(), memory);
        } else {
            pageEncoder.encodePages(leaf, rows, choice, pageBytes, memory, this::add);
        }
        if (isNew() && leaf.isRepeated()) {
            pageEncoder.encodeNullsForDictionary(leaf, rows, pageBytes, memory, chunk.beforeDictionary::add);
        }
        leaf.clear();
        repeats = 0;
    }

    ColumnChunk finish(PageMemory memory) {
        Values entries = chunk.dictionary == null ? chunk.givenEntries : chunk.dictionary.entries();
        if (entries != null) {
            chunk.pages.add(0, pageEncoder.dictionaryPage(entries, memory));
            chunk.encodings.add(Encoding.PLAIN);
            chunk.statistics.add(entries, () -> pageEncoder.identity(entries.count()), entries.count());
        }
        ColumnMetaData metadata = new ColumnMetaData()
                .setType(physicalType(leaf.values().type()))
                .setEncodings(List.copyOf(chunk.encodings))
                .setCodec(pageEncoder.codec())
                .setNum_values(chunk.entries)
                .setTotal_uncompressed_size(Page.rawBytesOf(chunk.pages))
                .setTotal_compressed_size(Page.bytesOf(chunk.pages))
                .setStatistics(chunk.statistics.toFooter());
        ColumnChunk finished = new ColumnChunk(metadata, entries != null, chunk.pages, chunk.index);
        chunk = new OpenChunk(leaf.values().type());
        return finished;
    }

    private void encodeWithinBudget(ValueEncoding encoding, PageMemory memory) {
        long rawBytes = leaf.values().heldBytes();
        long bytesBefore = chunk.bytes;
        Effort effort = searchBudget.effortFor(rawBytes);
        pageEncoder.encodePages(leaf, rows, new Choice(encoding, effort, 0), pageBytes, memory, this::add);
        searchBudget.record(effort, rawBytes, chunk.bytes - bytesBefore);
    }

    private void begin(Choice choice, boolean last) {
        if (isNew() && leaf.isRepeated() && choice.encoding().isDictionary()) {
            List<PageEncoder.DataPage> withoutValues = chunk.beforeDictionary;
            chunk = new OpenChunk(leaf.values().type());
            withoutValues.forEach(this::add);
        }
        chunk.choice = choice;
        if (choice.encoding().isDictionary()) {
            PrimitiveType type = leaf.values().type();
            chunk.dictionary = last && suitsDeBruijn() ? new DeBruijnDictionary(type) : new HashDictionary(type);
        }
    }

    private boolean suitsDeBruijn() {
        Values values = leaf.values();
        if (!needsDictionary() || rows.spans() > 1 || !rows.hasCycles() || !values.areNumbers()) {
            return false;
        }
        HashDictionary distinct = new HashDictionary(values.type());
        pageEncoder.lookUp(distinct, values, pageEncoder.definedEntries(leaf), leaf.definedCount());
        return distinct.entries().count() > MIN_DE_BRUIJN_VALUES;
    }

    private void add(PageEncoder.DataPage page) {
        chunk.pages.add(page.page());
        chunk.bytes += page.page().bytes();
        chunk.encodings.add(page.encoding());
        chunk.entries += page.entries();
        chunk.statistics.addNulls(page.nulls());
        chunk.index.add(
                new PageIndex.Entry(page.page().bytes(), page.rows(), page.entries(), page.nulls(), bufferBounds));
    }

    /**
     * How often a buffered row occurs in the result, on average. Rows are weighted by their bytes if that gives more.
     */
    double repeats() {
        if (repeats == 0) {
            IndexList rows = rows();
            int[] indexes = rows.indexes().array();
            double expandedBytes = 0;
            for (int span = 0; span < rows.spans(); span++) {
                long bytes = pageEncoder.bytesOf(leaf, ValueEncoding.PLAIN, indexes, rows.from(span), rows.to(span));
                expandedBytes += (double) bytes * rows.times(span);
            }
            repeats = Math.max(
                    (double) rows.expandedSize() / leaf.rows(),
                    expandedBytes / (double) leaf.values().heldBytes());
        }
        return repeats;
    }

    static org.apache.parquet.format.Type physicalType(PrimitiveType type) {
        PrimitiveTypeName name = type.getPrimitiveTypeName();
        return name == PrimitiveTypeName.BINARY
                ? org.apache.parquet.format.Type.BYTE_ARRAY
                : org.apache.parquet.format.Type.valueOf(name.name());
    }
}
