package io.evenjoin.storage.parquet;

import java.util.List;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Chooses a column chunk's encoding by trying the candidates on its first stage. What zstd makes of an encoding is too
 * hard to foresee, and a chunk has many stages, so the trial costs little.
 */
final class EncodingTrial {
    /** Values that repeat this often are not expanded even for a trial. */
    private static final int MAX_EXPANSION = 32;

    /** With fewer distinct values, their own ids are cheaper than a {@link DeBruijnDictionary} of all rows. */
    private static final int MIN_DE_BRUIJN_VALUES = 256;

    private static final int GLANCE_VALUES = 1000;

    /** Compressing a byte takes about as long as storing this share of one. */
    private static final double RAW_BYTE_COST = 0.03;

    /** A look-up in a dictionary of more entries misses the cache, and takes as long as compressing ten bytes. */
    private static final int CACHED_ENTRIES = 16_384;

    private static final double CACHE_MISS_COST = 10 * RAW_BYTE_COST;

    /** An encoder, with its pages of the first stage and what a stage costs, in bytes. */
    record Choice(ValueEncoder encoder, List<Page> pages, double cost) {
        Choice orCheaper(Choice other) {
            return other.cost < cost ? other : this;
        }
    }

    private final LeafBuffer leaf;
    private final PlainValues values;
    private final List<RepeatedEntries> stretches;
    private final PageEncoder pageEncoder;
    private final ColumnChunkSpec shape;

    EncodingTrial(LeafBuffer leaf, List<RepeatedEntries> stretches, PageEncoder pageEncoder, ColumnChunkSpec shape) {
        this.leaf = leaf;
        this.values = leaf.values();
        this.stretches = stretches;
        this.pageEncoder = pageEncoder;
        this.shape = shape;
    }

    /** Whether the values repeat so much that only an encoding with runs will do. */
    static boolean needsRuns(PlainValues values, List<RepeatedEntries> stretches) {
        return expandedBytes(values, stretches) > (long) MAX_EXPANSION * values.offset(values.count());
    }

    /** Whether expanding the values is so costly that it is better to start a new row group. */
    static boolean needsRunsAtOnce(PlainValues values, List<RepeatedEntries> stretches, ColumnChunkSpec shape) {
        return needsRuns(values, stretches) && expandedBytes(values, stretches) > shape.pageBytes();
    }

    Choice choose() {
        PrimitiveTypeName type = values.type().getPrimitiveTypeName();
        if (type == PrimitiveTypeName.BOOLEAN) {
            return attempt(new BooleanEncoder(pageEncoder.ids()));
        }
        HashDictionary dictionary = new HashDictionary(values.type());
        DictionaryEncoder ids = new DictionaryEncoder(dictionary, pageEncoder.ids());
        if (needsRuns(values, stretches)) {
            return attempt(suitsDeBruijn(ids) ? deBruijnEncoder() : ids);
        }
        Choice best = attempt(new PlainEncoder());
        if (mayRepeat()) {
            best = withDictionaryCost(attempt(ids), dictionary).orCheaper(best);
        }
        boolean integers = type == PrimitiveTypeName.INT32 || type == PrimitiveTypeName.INT64;
        // Deltas are worked out anew for every repeat, where the others copy bytes.
        boolean repeats = expandedBytes(values, stretches) > 2L * values.offset(values.count());
        return integers && !repeats ? best.orCheaper(attempt(new DeltaEncoder())) : best;
    }

    /** Spares the trial its dearest candidate when the first values are many, and none comes back but at once. */
    private boolean mayRepeat() {
        if (values.count() < 2 * GLANCE_VALUES) {
            return true;
        }
        int[] ids = pageEncoder.ids().scratch(GLANCE_VALUES);
        HashDictionary glance = new HashDictionary(values.type());
        glance.lookUp(values, ids, GLANCE_VALUES);
        return glance.entries().count() <= GLANCE_VALUES / MAX_EXPANSION
                || HashDictionary.coverage(ids, GLANCE_VALUES) > 0;
    }

    private boolean suitsDeBruijn(DictionaryEncoder ids) {
        if (shape.stages() > 1 || stretches.size() > 1 || !values.areNumbers()) {
            return false;
        }
        ids.load(values);
        return ids.dictionary().orElseThrow().entries().count() > MIN_DE_BRUIJN_VALUES;
    }

    private ValueEncoder deBruijnEncoder() {
        return new DictionaryEncoder(new DeBruijnDictionary(values.type()), pageEncoder.ids());
    }

    /** A dictionary that has seen most of the column's values is paid for once, and one that has not, in every stage. */
    private Choice withDictionaryCost(Choice ids, ColumnDictionary dictionary) {
        double coverage = HashDictionary.coverage(pageEncoder.ids().array(), values.count());
        double cost = costOf(List.of(pageEncoder.dictionaryPage(dictionary)));
        double stagesServed = Math.max(1, coverage * shape.stages());
        double entries = dictionary.entries().count() * shape.stages() / stagesServed;
        double misses = entries > CACHED_ENTRIES ? values.count() * CACHE_MISS_COST : 0;
        return new Choice(ids.encoder(), ids.pages(), ids.cost() + cost / stagesServed + misses);
    }

    private Choice attempt(ValueEncoder encoder) {
        List<Page> pages = pageEncoder.dataPages(leaf, stretches, encoder, shape.pageBytes());
        return new Choice(encoder, pages, costOf(pages));
    }

    private static double costOf(List<Page> pages) {
        return (double) Page.bytesOf(pages) + RAW_BYTE_COST * (double) Page.rawBytesOf(pages);
    }

    private static long expandedBytes(PlainValues values, List<RepeatedEntries> stretches) {
        long bytes = 0;
        for (RepeatedEntries stretch : stretches) {
            bytes += (long) values.bytesOf(stretch) * stretch.repeats();
        }
        return bytes;
    }
}
