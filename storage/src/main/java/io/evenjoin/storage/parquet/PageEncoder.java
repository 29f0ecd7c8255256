package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a leaf buffer as data pages. A range that repeats too often for one page fills several identical pages, which
 * are encoded and compressed once.
 */
final class PageEncoder implements AutoCloseable {
    private final PageCompressor compressor = new PageCompressor();
    private final ByteList body = new ByteList();
    private final IntList ids = new IntList();

    /** Scratch space for the dictionary ids of the leaf column that is being encoded. */
    IntList ids() {
        return ids;
    }

    Page dictionaryPage(ColumnDictionary dictionary) {
        return compressor.dictionaryPage(dictionary.entries());
    }

    List<Page> dataPages(LeafBuffer leaf, List<RepeatedEntries> ranges, ValueEncoder encoder, int pageBytes) {
        encoder.load(leaf.values());
        List<Page> pages = new ArrayList<>();
        List<RepeatedEntries> previous = List.of();
        for (List<RepeatedEntries> page : splitIntoPages(leaf, ranges, encoder, pageBytes)) {
            pages.add(page.equals(previous) ? pages.get(pages.size() - 1) : encode(leaf, page, encoder));
            previous = page;
        }
        return pages;
    }

    /**
     * Divides the ranges into pages. A range is split only between repeats, and only if it fits in no page, because
     * each part stores the values again.
     */
    private static List<List<RepeatedEntries>> splitIntoPages(
            LeafBuffer leaf, List<RepeatedEntries> ranges, ValueEncoder encoder, int pageBytes) {
        List<List<RepeatedEntries>> pages = new ArrayList<>();
        long free = 0;
        for (RepeatedEntries range : ranges) {
            long bytes = bytesPerRepeat(leaf, range, encoder);
            int maxRepeats = (int) Math.max(1, bytes == 0 ? range.repeats() : pageBytes / bytes);
            for (int left = range.repeats(); left > 0; left -= maxRepeats) {
                int repeats = Math.min(left, maxRepeats);
                if (pages.isEmpty() || bytes * repeats > free) {
                    pages.add(new ArrayList<>());
                    free = pageBytes;
                }
                pages.get(pages.size() - 1).add(range.repeated(repeats));
                free -= bytes * repeats;
            }
        }
        return pages;
    }

    private static long bytesPerRepeat(LeafBuffer leaf, RepeatedEntries range, ValueEncoder encoder) {
        if (range.entries() == 1) {
            return encoder.hasRuns() ? 0 : encoder.bytes(range);
        }
        // One byte for each entry covers a list's levels, and also keeps a page's entry count within an int.
        long levelBytes = leaf.isRepeated() ? range.entries() : range.entries() / Byte.SIZE;
        return 1 + levelBytes + encoder.bytes(range);
    }

    private Page encode(LeafBuffer leaf, List<RepeatedEntries> page, ValueEncoder encoder) {
        int entries = 0;
        for (RepeatedEntries range : page) {
            entries = Math.addExact(entries, range.entries() * range.repeats());
        }
        body.truncate(0);
        if (leaf.isRepeated()) {
            writeLevels(leaf.repetitions(), leaf.descriptor().getMaxRepetitionLevel(), page);
        }
        if (leaf.hasNulls()) {
            writeLevels(leaf.definitions(), leaf.descriptor().getMaxDefinitionLevel(), page);
        } else {
            writeAllDefined(leaf.descriptor().getMaxDefinitionLevel(), entries);
        }
        encoder.write(page, body);
        boolean repeats = page.stream().anyMatch(range -> range.entries() > 1 && range.repeats() > 1);
        int level = repeats && !encoder.hasRuns() ? PageCompressor.LEVEL_FOR_REPEATS : PageCompressor.LEVEL;
        return compressor.dataPage(body, entries, encoder.encoding(), level);
    }

    private void writeLevels(int[] levels, int maxLevel, List<RepeatedEntries> page) {
        int lengthAt = body.extend(Integer.BYTES);
        RleBitPackingEncoder rle = new RleBitPackingEncoder(body, RleBitPackingEncoder.bitWidth(maxLevel));
        for (RepeatedEntries range : page) {
            rle.write(levels, range.firstEntry(), range.entries(), range.repeats());
        }
        body.writeLengthAt(lengthAt);
    }

    private void writeAllDefined(int maxLevel, int entries) {
        int lengthAt = body.extend(Integer.BYTES);
        new RleBitPackingEncoder(body, RleBitPackingEncoder.bitWidth(maxLevel)).writeRun(maxLevel, entries);
        body.writeLengthAt(lengthAt);
    }

    @Override
    public void close() {
        compressor.close();
    }
}
