package io.evenjoin.core.join;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.stream.IntStream;

/**
 * Covers a matrix of bits with large rectangles of set bits, whose rows and columns need not be adjacent, and then lists
 * the bits that are left. It takes the full rows or the full columns of a part, and halves what remains by its rows.
 *
 * <pre>
 *   a a a a a a        a  the rows without a gap
 *   a a a a a a        b  the columns without a gap in the other rows
 *   b b b . c c        c  and so on in each half, while that pays
 *   b b b x . x        x  listed
 * </pre>
 *
 * Equal rows are first put together. So a condition on a few classes of rows, or on their order, has large rectangles too.
 */
final class Rectangles {
    /** A rectangle is at least as large as this many of the smallest squares that pay for their edges. */
    private static final int MIN_SQUARES = 2;

    private final long[][] bits;
    private final int[] rowNames;
    private final int[] columnNames;
    private final int minBitsPerLine;
    private final Deque<int[]> parts = new ArrayDeque<>();
    private final int[] order;
    // Where listing has stopped.
    private int listedRows;
    private int listedWords;

    /** The names of its rows and columns. */
    record Rectangle(int[] rows, int[] columns) {}

    /**
     * @param bits are cleared as they are returned
     * @param minBitsPerLine the least area of a rectangle for each of its rows and columns
     */
    Rectangles(long[][] bits, int[] rowNames, int[] columnNames, int minBitsPerLine) {
        this.bits = bits;
        this.rowNames = rowNames;
        this.columnNames = columnNames;
        this.minBitsPerLine = minBitsPerLine;
        long[] ranks = Arrays.stream(bits)
                .mapToLong(row -> (long) count(row) << Integer.SIZE | Integer.toUnsignedLong(Arrays.hashCode(row)))
                .toArray();
        order = IntStream.range(0, bits.length)
                .boxed()
                .sorted(Comparator.comparingLong(row -> ranks[row]))
                .mapToInt(row -> row)
                .toArray();
        parts.push(order);
    }

    /** Returns the next rectangle, or null if no other pays. */
    Rectangle next() {
        while (!parts.isEmpty()) {
            int[] rows = Arrays.stream(parts.pop())
                    .filter(row -> count(bits[row]) > 0)
                    .toArray();
            if (rows.length <= minBitsPerLine) {
                continue;
            }
            long[] inAny = new long[bits[0].length];
            long[] inAll = bits[rows[0]].clone();
            for (int row : rows) {
                for (int word = 0; word < inAny.length; word++) {
                    inAny[word] |= bits[row][word];
                    inAll[word] &= bits[row][word];
                }
            }
            int[] fullRows = Arrays.stream(rows)
                    .filter(row -> Arrays.equals(bits[row], inAny))
                    .toArray();
            long byRows = gain(fullRows.length, count(inAny));
            long byColumns = gain(rows.length, count(inAll));
            if (Math.max(byRows, byColumns) >= 0) {
                parts.push(rows);
                return byRows >= byColumns ? take(fullRows, inAny) : take(rows, inAll);
            }
            parts.push(Arrays.copyOfRange(rows, rows.length / 2, rows.length));
            parts.push(Arrays.copyOf(rows, rows.length / 2));
        }
        return null;
    }

    /** Lists the names of the next bits that are in no rectangle, row by row. Returns how many, which is 0 at the end. */
    int listRest(int[] rows, int[] columns, int most) {
        int listed = 0;
        for (; listedRows < order.length; listedRows++, listedWords = 0) {
            long[] row = bits[order[listedRows]];
            int name = rowNames[order[listedRows]];
            for (; listedWords < row.length; listedWords++) {
                long word = row[listedWords];
                for (; word != 0 && listed < most; word &= word - 1) {
                    rows[listed] = name;
                    columns[listed++] = columnNames[listedWords * Long.SIZE + Long.numberOfTrailingZeros(word)];
                }
                row[listedWords] = word;
                if (listed == most) {
                    return listed;
                }
            }
        }
        return listed;
    }

    /** Negative if a rectangle of this size does not pay. */
    private long gain(long rows, long columns) {
        long minArea = MIN_SQUARES * 4L * minBitsPerLine * minBitsPerLine;
        return rows * columns < minArea ? -1 : rows * columns - minBitsPerLine * (rows + columns);
    }

    private Rectangle take(int[] rows, long[] columns) {
        for (int row : rows) {
            for (int word = 0; word < columns.length; word++) {
                bits[row][word] &= ~columns[word];
            }
        }
        return new Rectangle(
                Arrays.stream(rows).sorted().map(row -> rowNames[row]).toArray(),
                BitSet.valueOf(columns).stream()
                        .map(column -> columnNames[column])
                        .toArray());
    }

    private static int count(long[] words) {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        return count;
    }
}
