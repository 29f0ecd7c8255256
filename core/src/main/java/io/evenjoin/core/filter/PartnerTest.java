package io.evenjoin.core.filter;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.List;

/**
 * Says which rows of one scan task may have a partner. It also checks that they are rows whose keys were listed, since
 * the other side's rows are rejected on the strength of that list.
 */
public final class PartnerTest {
    private final Side side;
    private final Entries entries;
    private final Both<Reach> reaches;
    private boolean[] mayMatch = new boolean[0];
    private long position;
    private long keptChecksum;

    /** What is known of both sides' entries. It gets the task's rows in order, each by one of its two methods. */
    public interface Entries {
        /** Takes rows that are kept in any case. Returns false if one of them was not listed. */
        boolean pass(KeyedRows rows);

        /** Like {@link #pass}, and says of each row whether the other side may have one of its entries. */
        boolean lookUp(KeyedRows rows, boolean[] found);

        /** Returns false if the rows, now that they have ended, were not those that were listed. */
        default boolean end() {
            return true;
        }
    }

    /** @param reaches null for a side whose keys were not listed */
    public PartnerTest(Side side, Entries entries, Both<Reach> reaches) {
        this.side = side;
        this.entries = entries;
        this.reaches = reaches;
    }

    /** Lists the rows that may have a partner, and returns their number. */
    public int selectKept(KeyedRows rows, int[] selected) {
        return select(rows, true, selected);
    }

    /** Lists the rows that {@link #selectKept} would leave out. */
    public int selectRejected(KeyedRows rows, int[] selected) {
        return select(rows, false, selected);
    }

    /** Lists the rows that the last call of {@link #selectKept} has left out. */
    public int listRejected(KeyedRows rows, int[] selected) {
        return list(rows.count, false, selected);
    }

    /** No row outside these ranges of the side's columns is kept. */
    public List<RowSelector.Range> ranges() {
        return reaches.on(side.other()).ranges();
    }

    /** Only checks the rows, for a side that keeps them all. */
    public void pass(KeyedRows rows) {
        require(entries.pass(rows) && isInOwnReach(rows));
    }

    /** Counts rows that were left out unseen, because they are outside the {@link #ranges}. */
    public void skip(long rows) {
        position += rows;
    }

    /** A checksum of the keys and positions of the rows that may have a partner. Two scans of a split must agree on it. */
    public long keptChecksum() {
        return keptChecksum;
    }

    public void requireKeptChecksum(long ofFirstScan) {
        require(keptChecksum == ofFirstScan);
    }

    /** Call it after the last row, and before the task's output counts. */
    public void end() {
        require(entries.end());
    }

    private int select(KeyedRows rows, boolean wanted, int[] selected) {
        if (mayMatch.length < rows.count) {
            mayMatch = new boolean[rows.count];
        }
        require(entries.lookUp(rows, mayMatch) && isInOwnReach(rows));
        reaches.on(side.other()).correct(rows, mayMatch);

        for (int row = 0; row < rows.count; row++) {
            keptChecksum += mayMatch[row] ? rows.hashes[row] * (2 * (position + row) + 1) : 0;
        }
        position += rows.count;
        return list(rows.count, wanted, selected);
    }

    private int list(int rows, boolean wanted, int[] selected) {
        int count = 0;
        for (int row = 0; row < rows; row++) {
            selected[count] = row;
            count += mayMatch[row] == wanted ? 1 : 0;
        }
        return count;
    }

    private boolean isInOwnReach(KeyedRows rows) {
        return reaches.on(side) == null || reaches.on(side).covers(rows);
    }

    private void require(boolean wereListed) {
        requireSameKeys(side, wereListed);
    }

    public static void requireSameKeys(Side side, boolean areSame) {
        if (!areSame) {
            throw new EvenJoinException(
                    ErrorCode.NOT_REPEATABLE,
                    "The %s table had other keys when it was read again.".formatted(side),
                    "Run the query again, while nothing changes that table.");
        }
    }
}
