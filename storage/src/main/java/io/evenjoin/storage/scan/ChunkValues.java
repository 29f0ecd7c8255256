package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Words;
import io.evenjoin.storage.parquet.InputChunks.Entries;
import io.evenjoin.storage.parquet.InputChunks.Levels;
import io.evenjoin.storage.parquet.PickedRows;
import io.evenjoin.storage.scan.Decoder.ByteRange;
import io.evenjoin.storage.scan.StoredRanges.StoredChunk;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.format.Type;

/**
 * Reads the values of one column chunk after another, a block at a time, and leaves ids as ids. Only the dictionary's
 * entries that are in use are looked up, once each and at the end.
 */
final class ChunkValues {
    static final int MAX_BLOCK = 2048;

    private static final byte[] NO_BYTES = new byte[BytesColumn.SLACK_BYTES];

    /** Writers such as Arrow give even unique values a dictionary. Numbers that hardly repeat are far smaller as differences. */
    private static final double MAX_DISTINCT_NUMBERS = 0.25;

    private static final double MAX_DISTINCT_TEXT = 0.8;

    /** Integers count up or down if so many of their dictionary's first entries do, but for a few steps back. */
    private static final int COUNTING_ENTRIES = 256;

    private static final int MAX_STEPS_BACK = COUNTING_ENTRIES / 8;

    private final PageReader pages;
    private final long[] values = new long[MAX_BLOCK];

    private final PickedValues columns = new PickedValues(MAX_BLOCK);
    private Conversion conversion;
    private boolean holdsBytes;
    private int defined;
    private boolean givesIds;

    private boolean isAtStart;
    private boolean holdsIntegers;

    /** The size of the largest dictionary whose ids are worth keeping. */
    private double maxEntries;

    // For text, the first words of the least and the greatest value so far, less the sign.
    private boolean isText;
    private long lowestWord;
    private long highestWord;

    /** Null until a page has ids. */
    private UsedEntries used;

    private Decoder stored;
    private Decoder converted;

    ChunkValues(PageReader pages) {
        this.pages = pages;
    }

    /** @param withIds false if {@link #pick} must look all ids up */
    void open(StoredChunk chunk, boolean withIds) {
        StoredLeaf leaf = chunk.source().leaf();
        conversion = leaf == null ? chunk.source().conversion() : leaf.conversion();
        holdsBytes = chunk.column().valuesAreBytes();
        defined = leaf == null ? 1 : leaf.path().maxDefinition();
        givesIds = withIds;
        isAtStart = true;
        holdsIntegers =
                chunk.metadata().getType() == Type.INT32 || chunk.metadata().getType() == Type.INT64;
        maxEntries = (chunk.column().isText() ? MAX_DISTINCT_TEXT : MAX_DISTINCT_NUMBERS)
                * (double) chunk.metadata().getNum_values();
        isText = chunk.column().isText();
        lowestWord = Long.MAX_VALUE;
        highestWord = Long.MIN_VALUE;
        used = null;
    }

    /** Says which page the next block is in. */
    void enter(Decoder ofPage) {
        if (ofPage.equals(stored)) {
            return;
        }
        MalformedFileException.check(pages.dictionaryPages() <= 1, "a column chunk has several dictionaries");
        stored = ofPage;
        converted = conversion.decoder(ofPage);
        if (used == null && ofPage instanceof DictionaryDecoder coded) {
            used = new UsedEntries(coded.dictionary());
            givesIds &= !isAtStart || paysToKeepIds(coded.dictionary());
        }
        isAtStart = false;
    }

    /** Checks the next values, and hands on those that are not in the dictionary and may be a bound. */
    void check(int count, ObjIntConsumer<Column> target) {
        if (stored instanceof DictionaryDecoder coded) {
            coded.ids().read(values, count);
            used.use(values, count);
        } else if (isText && count > 0) {
            stored.read(values, count);
            columns.handOn(values, keepOutermost(stored.bytes(), count), stored.bytes(), target);
        } else {
            handOn(converted, count, target);
        }
    }

    /**
     * Moves past {@code count} values, and hands on some entries.
     *
     * @param positions those in {@code [from, to)}, less the shift, say where the entries' values are among the others.
     * They end as those of {@link PickedRows} do.
     */
    void pick(int count, int[] positions, int from, int to, int shift, Levels levels, Entries target) {
        if (givesIds && stored instanceof DictionaryDecoder coded) {
            coded.ids().pickIds(count, positions, from, shift, used, target.addIds(levels));
            target.setDictionarySize(used.count());
            return;
        }
        converted.read(values, count);
        if (givesIds && from == to) {
            target.addIds(levels);
        } else if (levels.entries() > 0) {
            MalformedFileException.check(
                    !givesIds || levels.repetitions() == null || levels.repetitions()[0] == 0,
                    "a page is not of the kind that its footer says");
            givesIds = false;
            if (to - from < count) {
                keep(positions, from, to, shift);
            }
            handOn(to - from, levels, target);
        }
    }

    /** Hands on the dictionary's entries that are in use, by their new ids. */
    void finish(ObjIntConsumer<Column> target) {
        if (used != null) {
            Decoder entries = conversion.decoder(used.entries());
            for (int left = used.count(); left > 0; left -= MAX_BLOCK) {
                handOn(entries, Math.min(left, MAX_BLOCK), target);
            }
        }
    }

    /** Writers list a dictionary's entries as they first occur. Numbers that count in cycles are far smaller as differences. */
    private boolean paysToKeepIds(DecodedDictionary dictionary) {
        if (!holdsIntegers || dictionary.size() <= COUNTING_ENTRIES || dictionary.size() > maxEntries) {
            return dictionary.size() <= maxEntries;
        }
        long[] entries = dictionary.entries();
        int rises = 0;
        for (int id = 0; id < COUNTING_ENTRIES; id++) {
            rises += entries[id + 1] > entries[id] ? 1 : 0;
        }
        return Math.min(rises, COUNTING_ENTRIES - rises) > MAX_STEPS_BACK;
    }

    /** Keeps only the texts whose first word does not lie between those of two others, and returns their number. */
    private int keepOutermost(byte[] bytes, int count) {
        long lowest = lowestWord;
        long highest = highestWord;
        int kept = 0;
        for (int i = 0; i < count; i++) {
            long range = values[i];
            long word = Words.get(bytes, ByteRange.start(range))
                    & Words.mask(Math.min(Long.BYTES, ByteRange.length(range)));
            word = Long.reverseBytes(word) ^ Long.MIN_VALUE;
            if (word <= lowest || word >= highest) {
                lowest = Math.min(lowest, word);
                highest = Math.max(highest, word);
                values[kept++] = range;
            }
        }
        lowestWord = lowest;
        highestWord = highest;
        return kept;
    }

    private void keep(int[] positions, int from, int to, int shift) {
        for (int i = from; i < to; i++) {
            values[i - from] = values[positions[i] - shift];
        }
    }

    private void handOn(Decoder decoder, int count, ObjIntConsumer<Column> target) {
        decoder.read(values, count);
        conversion.apply(values, count, decoder);
        columns.handOn(values, count, bytesOf(decoder, count), target);
    }

    private void handOn(int count, Levels levels, Entries target) {
        conversion.apply(values, count, converted);
        int[] done = {0};
        ObjIntConsumer<Column> withLevels = (column, entries) -> {
            target.addValues(levels.part(done[0], entries), column);
            done[0] += entries;
        };
        if (count == levels.entries()) {
            columns.handOn(values, count, bytesOf(converted, count), withLevels);
        } else {
            columns.handOn(values, levels, defined, bytesOf(converted, count), withLevels);
        }
    }

    private byte[] bytesOf(Decoder decoder, int count) {
        return !holdsBytes ? null : count == 0 ? NO_BYTES : decoder.bytes();
    }
}
