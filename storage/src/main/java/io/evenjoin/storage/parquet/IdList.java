package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.PackedIds;

/**
 * A page's dictionary ids in the shape that Parquet stores: single ones in groups of eight, and runs between those.
 *
 * <pre>
 *   added     4 1 3,  5 (40 times),  2 0
 *   singles   4 1 3 5 5 5 5 5 | 2 0
 *   runs                      5 (35 times)
 * </pre>
 */
public final class IdList {
    private static final int GROUP = 8;

    /** Spark unpacks all the ids behind one header at once. */
    private static final int MAX_PACKED = 8192;

    /** About what a run takes, with the header of the ids after it. */
    private static final int RUN_BITS = 24;

    private static final int RUN_FIELDS = 3;

    private final IntList singles = new IntList();

    /** For each run, how many singles are before it, its id and its length. */
    private final IntList runs = new IntList();

    private int inRuns;

    /** Appends single ids, and returns where in {@link #singles} the caller must put them. */
    public int extend(int count) {
        return singles.extend(count);
    }

    public int[] singles() {
        return singles.array();
    }

    /** @param bits about how many a single id will take */
    public void addRun(int id, int length, int bits) {
        int last = runs.size() - RUN_FIELDS;
        int[] fields = runs.array();
        if (last >= 0 && fields[last] == singles.size() && fields[last + 1] == id) {
            fields[last + 2] += length;
            inRuns += length;
            return;
        }
        int filler = -singles.size() & (GROUP - 1);
        boolean pays = (long) (length - filler) * Math.max(1, bits) >= RUN_BITS;
        singles.fillUpTo(singles.size() + (pays ? filler : length), id);
        if (pays) {
            int at = runs.extend(RUN_FIELDS);
            runs.array()[at] = singles.size();
            runs.array()[at + 1] = id;
            runs.array()[at + 2] = length - filler;
            inRuns += length - filler;
        }
    }

    int size() {
        return singles.size() + inRuns;
    }

    void clear() {
        singles.truncate(0);
        runs.truncate(0);
        inRuns = 0;
    }

    /** Writes at least the first {@code count} ids. */
    void write(int count, int width, ByteList out) {
        int[] fields = runs.array();
        int packed = 0;
        int left = count;
        for (int run = 0; run < runs.size() && fields[run] - packed < left; run += RUN_FIELDS) {
            writePacked(packed, fields[run], width, out);
            RleBitPackingEncoder.writeRun(fields[run + 1], fields[run + 2], width, out);
            left -= fields[run] - packed + fields[run + 2];
            packed = fields[run];
        }
        int size = singles.size();
        singles.fillUpTo((size + GROUP - 1) & -GROUP, 0);
        writePacked(packed, (packed + left + GROUP - 1) & -GROUP, width, out);
        singles.truncate(size);
    }

    private void writePacked(int from, int to, int width, ByteList out) {
        for (int start = from; start < to; start += MAX_PACKED) {
            int groups = Math.min(to - start, MAX_PACKED) / GROUP;
            out.writeVarint((long) groups << 1 | 1);
            int at = out.extend((long) groups * width);
            PackedIds.pack(singles.array(), start, start + groups * GROUP, width, out.array(), at);
        }
    }
}
