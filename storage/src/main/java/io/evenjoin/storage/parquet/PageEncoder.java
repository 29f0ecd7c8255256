package io.evenjoin.storage.parquet;

import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a staged leaf as data pages. A stretch that repeats too often for one page fills several that are alike, and
 * those are encoded and compressed once.
 */
final class PageEncoder implements AutoCloseable {
    private final PageCompressor compressor = new PageCompressor();
    private final ByteList body = new ByteList();
    private final IntList ids = new IntList();

    /** Space for the ids of the one leaf that is being encoded. */
    IntList ids() {
        return ids;
    }

    Page dictionaryPage(ColumnDictionary dictionary) {
        return compressor.dictionaryPage(dictionary.entries());
    }

    List<Page> dataPages(LeafBuffer leaf, List<RepeatedEntries> stretches, ValueEncoder encoder, int pageBytes) {
        encoder.load(leaf.values());
        List<Page> pages = new ArrayList<>();
        List<RepeatedEntries> previous = List.of();
        for (List<RepeatedEntries> page : cut(leaf, stretches, encoder, pageBytes)) {
            pages.add(page.equals(previous) ? pages.get(pages.size() - 1) : encode(leaf, page, encoder));
            previous = page;
        }
        return pages;
    }

    /** Cuts only between repeats, and only a stretch that fits in no page: each part pays for the values anew. */
    private static List<List<RepeatedEntries>> cut(
            LeafBuffer leaf, List<RepeatedEntries> stretches, ValueEncoder encoder, int pageBytes) {
        List<List<RepeatedEntries>> pages = new ArrayList<>();
        long free = 0;
        for (RepeatedEntries stretch : stretches) {
            long bytes = bytesPerRepeat(leaf, stretch, encoder);
            int most = (int) Math.max(1, bytes == 0 ? stretch.repeats() : pageBytes / bytes);
            for (int left = stretch.repeats(); left > 0; left -= most) {
                int repeats = Math.min(left, most);
                if (pages.isEmpty() || bytes * repeats > free) {
                    pages.add(new ArrayList<>());
                    free = pageBytes;
                }
                pages.get(pages.size() - 1).add(stretch.repeated(repeats));
                free -= bytes * repeats;
            }
        }
        return pages;
    }

    private static long bytesPerRepeat(LeafBuffer leaf, RepeatedEntries stretch, ValueEncoder encoder) {
        if (stretch.entries() == 1) {
            return encoder.hasRuns() ? 0 : encoder.bytes(stretch);
        }
        // Besides covering lists' levels, a byte an entry keeps a page's count of entries within an int.
        long levelBytes = leaf.isRepeated() ? stretch.entries() : stretch.entries() / Byte.SIZE;
        return 1 + levelBytes + encoder.bytes(stretch);
    }

    private Page encode(LeafBuffer leaf, List<RepeatedEntries> page, ValueEncoder encoder) {
        int entries = 0;
        for (RepeatedEntries stretch : page) {
            entries = Math.addExact(entries, stretch.entries() * stretch.repeats());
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
        boolean repeats = page.stream().anyMatch(stretch -> stretch.entries() > 1 && stretch.repeats() > 1);
        int level = repeats && !encoder.hasRuns() ? PageCompressor.LEVEL_FOR_REPEATS : PageCompressor.LEVEL;
        return compressor.dataPage(body, entries, encoder.encoding(), level);
    }

    private void writeLevels(int[] levels, int maxLevel, List<RepeatedEntries> page) {
        int lengthAt = body.extend(Integer.BYTES);
        RleBitPackingEncoder hybrid = new RleBitPackingEncoder(body, RleBitPackingEncoder.bitWidth(maxLevel));
        for (RepeatedEntries stretch : page) {
            hybrid.write(levels, stretch.firstEntry(), stretch.entries(), stretch.repeats());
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
