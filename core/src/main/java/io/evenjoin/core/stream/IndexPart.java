package io.evenjoin.core.stream;

import io.evenjoin.core.filter.KeyFilter;
import io.evenjoin.core.key.Key;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The hash table of one part of a {@link SharedTable}'s keys. The high half of a hash chooses the part, and its low
 * half, the <i>tag</i>, stands for the key there. Keys that share a tag count as one, so whoever finds a row must still
 * compare the keys.
 *
 * <pre>
 *   cells     | tag, id of the only row |  NONE  | tag, place in the lists | tag, ROUTED |
 *   lists     | count, id, id ... | count, id, id ... |
 * </pre>
 *
 * Nothing in it depends on which thread has built it.
 *
 * @param routedRows the ids of the rows whose keys are routed
 */
record IndexPart(long[] cells, int[] lists, int[] routedRows, KeyFilter filter) {
    static final int NONE = -1;
    static final int ROUTED = -2;

    /** The value of the list at place zero. Those of later places are lower. */
    private static final int FIRST_LIST = -3;

    private static final int CELLS_PER_ROW = 2;
    private static final int ROWS_PER_FILTER_WORD = 4;

    static IndexPart of(StreamPlan plan, TableChunk[] chunks, int part) {
        int rows = Arrays.stream(chunks)
                .mapToInt(chunk -> chunk.partStarts[part + 1] - chunk.partStarts[part])
                .sum();
        int[] tags = new int[rows];
        int[] ids = new int[rows];
        for (int number = 0, count = 0; number < chunks.length; number++) {
            count = list(chunks[number], number, part, tags, ids, count);
        }
        KeyFilter filter = KeyFilter.ofWords(rows / ROWS_PER_FILTER_WORD + 1);
        filter.addAll(tags);
        long[] cells = new long[CELLS_PER_ROW * rows + 1];
        Arrays.fill(cells, NONE);
        int repeats = insertFirstRows(cells, tags, ids);
        return repeats == 0
                ? new IndexPart(cells, new int[0], new int[0], filter)
                : new Repeats(plan, chunks, part, cells).add(tags, ids, repeats, filter);
    }

    /** Returns the cell at which the search for a tag begins. */
    static int homeOf(int tag, long[] cells) {
        return Key.reduce((long) tag << Integer.SIZE, cells.length);
    }

    /** Returns the cell that has the tag, or the empty one where it would be. */
    static int cellOf(int tag, long[] cells) {
        int cell = homeOf(tag, cells);
        while ((int) (cells[cell] >>> Integer.SIZE) != tag && (int) cells[cell] != NONE) {
            cell = cell + 1 == cells.length ? 0 : cell + 1;
        }
        return cell;
    }

    /** Returns where in the lists the count is that a cell's value points to. */
    static int placeOf(int value) {
        return FIRST_LIST - value;
    }

    private static int list(TableChunk chunk, int number, int part, int[] tags, int[] ids, int listed) {
        int count = listed;
        for (int at = chunk.partStarts[part]; at < chunk.partStarts[part + 1]; at++, count++) {
            tags[count] = (int) (chunk.entries[at] >>> Integer.SIZE);
            ids[count] = number << TableChunk.ROW_BITS | (int) chunk.entries[at];
        }
        return count;
    }

    /** Returns how many rows are not the first of their tag. Their cells and ids are left at the start of the arrays. */
    private static int insertFirstRows(long[] cells, int[] tags, int[] ids) {
        int repeats = 0;
        for (int row = 0; row < tags.length; row++) {
            int cell = cellOf(tags[row], cells);
            if ((int) cells[cell] == NONE) {
                cells[cell] = (long) tags[row] << Integer.SIZE | ids[row];
            } else {
                tags[repeats] = cell;
                ids[repeats++] = ids[row];
            }
        }
        return repeats;
    }

    /** Gives each key of several rows its list, or routes it. */
    private record Repeats(StreamPlan plan, TableChunk[] chunks, int part, long[] cells) {
        IndexPart add(int[] cellsOfRows, int[] ids, int repeats, KeyFilter filter) {
            int[] further = new int[cells.length];
            int[] keys = new int[repeats];
            int count = 0;
            for (int row = 0; row < repeats; row++) {
                keys[count] = cellsOfRows[row];
                count += further[cellsOfRows[row]]++ == 0 ? 1 : 0;
            }
            int[] lists = new int[repeats + 2 * count];
            for (int key = 0, place = 0; key < count; place += 2 + further[keys[key++]]) {
                lists[place] = 1;
                lists[place + 1] = (int) cells[keys[key]];
                set(keys[key], FIRST_LIST - place);
            }
            for (int row = 0; row < repeats; row++) {
                int place = placeOf((int) cells[cellsOfRows[row]]);
                lists[place + ++lists[place]] = ids[row];
            }
            return new IndexPart(cells, lists, route(keys, count, lists), filter);
        }

        private int[] route(int[] keys, int count, int[] lists) {
            BitSet hot = new BitSet();
            Arrays.stream(plan.hotHashes())
                    .filter(hash -> Key.reduce(hash, plan.parts()) == part)
                    .forEach(hash -> hot.set(cellOf((int) hash, cells)));
            IntStream.Builder routed = IntStream.builder();
            for (int key = 0; key < count; key++) {
                int first = placeOf((int) cells[keys[key]]) + 1;
                int end = first + lists[first - 1];
                if (hot.get(keys[key]) || isHeavy(lists, first, end)) {
                    set(keys[key], ROUTED);
                    Arrays.stream(lists, first, end).forEach(routed);
                }
            }
            return routed.build().toArray();
        }

        private boolean isHeavy(int[] ids, int first, int end) {
            if (end - first > plan.maxPartners().rows()) {
                return true;
            }
            double bytes = 0;
            for (int at = first; at < end; at++) {
                bytes += chunks[ids[at] >>> TableChunk.ROW_BITS].rowBytes[TableChunk.positionOf(ids[at])];
            }
            return bytes > plan.maxPartners().bytes();
        }

        private void set(int cell, int value) {
            cells[cell] = cells[cell] >>> Integer.SIZE << Integer.SIZE | Integer.toUnsignedLong(value);
        }
    }
}
