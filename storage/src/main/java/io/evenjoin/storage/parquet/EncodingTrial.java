package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import java.util.List;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Chooses a column chunk's encoding by trying the candidates on its first buffer of rows. Their size after zstd is hard
 * to predict, and a chunk has many buffers, so the trial costs little.
 */
final class EncodingTrial {
    /** Values that repeat more often than this are never expanded, not even for a trial. */
    private static final int MAX_EXPANSION = 32;

    /** With fewer distinct values, their own ids are cheaper than a {@link DeBruijnDictionary} of all rows. */
    private static final int MIN_DE_BRUIJN_VALUES = 256;

    private static final int SAMPLE_VALUES = 1000;

    /** The CPU cost of compressing one byte. Costs are measured in stored bytes. */
    private static final double RAW_BYTE_COST = 0.03;

    /** A look-up in a larger dictionary misses the CPU cache, and takes as long as compressing ten bytes. */
    private static final int CACHED_ENTRIES = 16_384;

    private static final double CACHE_MISS_COST = 10 * RAW_BYTE_COST;

    /** An encoder, its pages for the first buffer, and its cost for each buffer, in bytes. */
    record Choice(ValueEncoder encoder, List<Page> pages, double cost) {
        Choice orCheaper(Choice other) {
            return other.cost < cost ? other : this;
        }
    }

    private final LeafBuffer leaf;
    private final PlainValues values;
    private final List<RepeatedEntries> ranges;
    private final PageEncoder pageEncoder;
    private final ColumnChunkSpec spec;

    EncodingTrial(LeafBuffer leaf, List<RepeatedEntries> ranges, PageEncoder pageEncoder, ColumnChunkSpec spec) {
        this.leaf = leaf;
        this.values = leaf.values();
        this.ranges = ranges;
        this.pageEncoder = pageEncoder;
        this.spec = spec;
    }

    /** Whether the values repeat so much that only an encoding with runs will do. */
    static boolean needsRuns(PlainValues values, List<RepeatedEntries> ranges) {
        return expandedBytes(values, ranges) > (long) MAX_EXPANSION * values.offset(values.count());
    }

    /** Whether expanding the values is so costly that it is better to start a new row group. */
    static boolean needsNewRowGroup(PlainValues values, List<RepeatedEntries> ranges, ColumnChunkSpec spec) {
        return needsRuns(values, ranges) && expandedBytes(values, ranges) > spec.pageBytes();
    }

    Choice choose() {
        PrimitiveTypeName type = values.type().getPrimitiveTypeName();
        if (type == PrimitiveTypeName.BOOLEAN) {
            return attempt(new BooleanEncoder(pageEncoder.ids()));
        }
        HashDictionary dictionary = new HashDictionary(values.type());
        DictionaryEncoder ids = new DictionaryEncoder(dictionary, pageEncoder.ids());
        if (needsRuns(values, ranges)) {
            return attempt(suitsDeBruijn(ids) ? deBruijnEncoder() : ids);
        }
        Choice best = attempt(new PlainEncoder());
        if (mayRepeat()) {
            best = withDictionaryCost(attempt(ids), dictionary).orCheaper(best);
        }
        boolean integers = type == PrimitiveTypeName.INT32 || type == PrimitiveTypeName.INT64;
        // Deltas must be computed again for every repeat, whereas the other encoders copy bytes.
        boolean repeats = expandedBytes(values, ranges) > 2L * values.offset(values.count());
        return integers && !repeats ? best.orCheaper(attempt(new DeltaEncoder())) : best;
    }

    /**
     * Whether a dictionary, the slowest candidate, is worth trying. It is not if the first values are mostly distinct,
     * and repeat only within runs.
     */
    private boolean mayRepeat() {
        if (values.count() < 2 * SAMPLE_VALUES) {
            return true;
        }
        int[] ids = pageEncoder.ids().scratch(SAMPLE_VALUES);
        HashDictionary sample = new HashDictionary(values.type());
        sample.lookUp(values, ids, SAMPLE_VALUES);
        return sample.entries().count() <= SAMPLE_VALUES / MAX_EXPANSION
                || HashDictionary.coverage(ids, SAMPLE_VALUES) > 0;
    }

    private boolean suitsDeBruijn(DictionaryEncoder ids) {
        if (spec.buffers() > 1 || ranges.size() > 1 || !values.areNumbers()) {
            return false;
        }
        ids.load(values);
        return ids.dictionary().orElseThrow().entries().count() > MIN_DE_BRUIJN_VALUES;
    }

    private ValueEncoder deBruijnEncoder() {
        return new DictionaryEncoder(new DeBruijnDictionary(values.type()), pageEncoder.ids());
    }

    /**
     * Adds the cost of the dictionary page. A dictionary that already has most of the column's values is paid for once;
     * one that does not is paid for again in every buffer.
     */
    private Choice withDictionaryCost(Choice ids, ColumnDictionary dictionary) {
        double coverage = HashDictionary.coverage(pageEncoder.ids().array(), values.count());
        double cost = costOf(List.of(pageEncoder.dictionaryPage(dictionary)));
        double buffersServed = Math.max(1, coverage * spec.buffers());
        double entries = dictionary.entries().count() * spec.buffers() / buffersServed;
        double misses = entries > CACHED_ENTRIES ? values.count() * CACHE_MISS_COST : 0;
        return new Choice(ids.encoder(), ids.pages(), ids.cost() + cost / buffersServed + misses);
    }

    private Choice attempt(ValueEncoder encoder) {
        List<Page> pages = pageEncoder.dataPages(leaf, ranges, encoder, spec.pageBytes());
        return new Choice(encoder, pages, costOf(pages));
    }

    private static double costOf(List<Page> pages) {
        return (double) Page.bytesOf(pages) + RAW_BYTE_COST * (double) Page.rawBytesOf(pages);
    }

    private static long expandedBytes(PlainValues values, List<RepeatedEntries> ranges) {
        long bytes = 0;
        for (RepeatedEntries range : ranges) {
            bytes += (long) values.bytesOf(range) * range.repeats();
        }
        return bytes;
    }
}
