package io.evenjoin.core.filter;

import io.evenjoin.core.spec.Tuning;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Answers from one bit for each entry that the task's {@link EntryLister} has listed. It goes through the rows as the
 * lister did, so no position has to travel. A checksum shows at the end that the entries came in the same order.
 *
 * <pre>
 *   rows         a  b  a  c  d        part 0 got a, d and answered 1 0
 *   part         0  1     1  0        part 1 got b, c and answered 0 1
 *   answer       1  0  1  1  0        the second a is recent, and has the answer of the first
 * </pre>
 */
public final class PartnerBits implements PartnerTest.Entries {
    private final RecentEntries recent;
    private final boolean[] recentAnswers;
    private final List<Iterator<Answers>> unread;
    private final Answers[] current;
    private final int[] used;
    private final long checksum;

    /** Which of a chunk's entries the other side may have. */
    public record Answers(int entries, BitSet found) {}

    /**
     * @param byPart the answers to each part's chunks, in order; none are needed to {@link #pass} rows
     * @param checksum that of the lister's summary
     */
    public PartnerBits(Tuning tuning, List<List<Answers>> byPart, long checksum) {
        this.checksum = checksum;
        recent = new RecentEntries(tuning);
        recentAnswers = new boolean[recent.slots()];
        unread = byPart.stream().map(List::iterator).toList();
        current = new Answers[byPart.size()];
        Arrays.fill(current, new Answers(0, new BitSet()));
        used = new int[byPart.size()];
    }

    @Override
    public boolean pass(KeyedRows rows) {
        for (int row = 0; row < rows.count; row++) {
            if (rows.hasEntries(row)) {
                recent.add(rows.firstEntries[row]);
                recent.add(rows.lastEntries[row]);
            }
        }
        return true;
    }

    @Override
    public boolean lookUp(KeyedRows rows, boolean[] found) {
        for (int row = 0; row < rows.count; row++) {
            found[row] = rows.hasEntries(row) && answer(rows.firstEntries[row]);
            if (rows.lastEntries[row] != rows.firstEntries[row] && rows.hasEntries(row)) {
                found[row] |= answer(rows.lastEntries[row]);
            }
        }
        return true;
    }

    @Override
    public boolean end() {
        return recent.checksum() == checksum
                && IntStream.range(0, used.length).allMatch(part -> used[part] == current[part].entries());
    }

    private boolean answer(long entry) {
        int slot = recent.slotOf(entry);
        if (recent.add(entry)) {
            int part = KeyFilter.partOf(entry, used.length);
            while (used[part] == current[part].entries() && unread.get(part).hasNext()) {
                current[part] = unread.get(part).next();
                used[part] = 0;
            }
            recentAnswers[slot] = current[part].found().get(used[part]++);
        }
        return recentAnswers[slot];
    }
}
