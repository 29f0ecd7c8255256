package io.evenjoin.storage.parquet;

import java.util.List;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Chooses a column chunk's encoding by trying the candidates on its first stage. What zstd makes of an encoding is too
 * hard to foresee, and a chunk has some twenty stages, so the trial costs little.
 */
final class EncodingTrial {
    /** Values that repeat this often are not expanded even for a trial. */
    private static final int MAX_EXPANSION = 32;

    private static final int STAGES_PER_CHUNK = 16;

    /** An encoder, with its pages of the first stage and what they cost. */
    record Choice(ValueEncoder encoder, List<Page> pages, double bytes) {}

    private final Leaf leaf;
    private final List<Stretch> stretches;
    private final PageEncoder pageEncoder;
    private final int pageBytes;

    EncodingTrial(Leaf leaf, List<Stretch> stretches, PageEncoder pageEncoder, int pageBytes) {
        this.leaf = leaf;
        this.stretches = stretches;
        this.pageEncoder = pageEncoder;
        this.pageBytes = pageBytes;
    }

    /** Whether the values repeat so much, and to so many bytes, that only an encoding with runs will do. */
    static boolean needsRuns(Values values, List<Stretch> stretches, int pageBytes) {
        long expandedBytes = 0;
        for (Stretch stretch : stretches) {
            expandedBytes += (long) values.bytesOf(stretch) * stretch.repeats();
        }
        return expandedBytes > Math.max(pageBytes, (long) MAX_EXPANSION * values.offset(values.count()));
    }

    Choice choose() {
        if (leaf.values().type().getPrimitiveTypeName() == PrimitiveTypeName.BOOLEAN) {
            return attempt(new BooleanEncoder(pageEncoder.ids()));
        }
        HashDictionary dictionary = new HashDictionary(leaf.values().type());
        Choice ids = attempt(new DictionaryEncoder(dictionary, pageEncoder.ids()));
        if (needsRuns(leaf.values(), stretches, pageBytes)) {
            return ids;
        }
        Choice plain = attempt(new PlainEncoder());
        return ids.bytes() + bytesPerStage(dictionary) <= plain.bytes() ? ids : plain;
    }

    /** A dictionary that has seen most of the column's values is paid for once, and one that has not, in every stage. */
    private double bytesPerStage(HashDictionary dictionary) {
        int bytes = pageEncoder.dictionaryPage(dictionary).bytes().length;
        return bytes / Math.max(1, dictionary.coverage() * STAGES_PER_CHUNK);
    }

    private Choice attempt(ValueEncoder encoder) {
        List<Page> pages = pageEncoder.dataPages(leaf, stretches, encoder, pageBytes);
        return new Choice(encoder, pages, Page.bytesOf(pages));
    }
}
