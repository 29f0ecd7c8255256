package io.evenjoin.core.batch;

import io.evenjoin.core.batch.HexPattern.Half;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Packs a batch's hexadecimal ids into extra columns of numbers, which take half the bytes, and unpacks them again. A
 * <i>misfit</i> is a value that does not have its column's {@link HexPattern}. It stays where it is, and its first
 * number is null. So the patterns affect only speed.
 *
 * <pre>
 *   device               country          device      country   number
 *   '3fa85f6457174562'   'DE'             ''          'DE'      0x2...3
 *   'crawler'            'US'     &lt;--&gt;    'crawler'   'US'      null
 *   null                 'US'             null        'US'      null
 * </pre>
 *
 * A value counts as fitting only if its numbers convert back to the same text, so packing cannot change one.
 */
public final class HexPacker {
    private final List<HexPattern> patterns;
    private final List<Ids> columns;
    private long[] words = new long[0];
    private long[] otherWords = words;
    private long[] differences = words;
    private int[] misfits = new int[0];

    /** Takes the patterns from a batch. */
    public HexPacker(Batch sample) {
        this(IntStream.range(0, sample.columns().size())
                .mapToObj(column -> HexPattern.of(sample, column))
                .flatMap(Optional::stream)
                .toList());
    }

    public HexPacker(List<HexPattern> patterns) {
        this.patterns = patterns;
        columns = patterns.stream().map(Ids::new).toList();
    }

    /** In the order of their columns, and of their numbers. */
    public List<HexPattern> patterns() {
        return patterns;
    }

    /** Returns a builder of the format for batches that this has packed. */
    public RowFormat.Builder newFormat() {
        return new RowFormat.Builder(patterns);
    }

    /** The result is valid until the next is asked for. */
    public Batch pack(Batch batch) {
        List<Column> packed = new ArrayList<>(batch.columns());
        columns.forEach(ids -> ids.pack(packed, batch.rows()));
        return new Batch(batch.rows(), packed);
    }

    /** Undoes {@link #pack} for the wanted columns. The result is valid until the next is asked for. */
    public Batch unpack(Batch packed, IntPredicate isWanted) {
        int next = firstNumber(packed.columns().size());
        List<Column> own = new ArrayList<>(packed.columns().subList(0, next));
        for (Ids ids : columns) {
            int column = ids.pattern.column();
            if (isWanted.test(column)) {
                own.set(column, ids.unpack(packed, next));
            }
            next += ids.pattern.numbers();
        }
        return new Batch(packed.rows(), own);
    }

    /** Returns the columns of a packed batch that hold the wanted ones, of an original batch with so many columns. */
    public BitSet packedColumns(IntPredicate isWanted, int ownColumns) {
        BitSet packed = new BitSet();
        IntStream.range(0, ownColumns).filter(isWanted).forEach(packed::set);
        int next = ownColumns;
        for (HexPattern pattern : patterns) {
            packed.set(next, next + pattern.numbers(), isWanted.test(pattern.column()));
            next += pattern.numbers();
        }
        return packed;
    }

    /** The most bytes that unpacking adds to a row. */
    public long maxTextBytes() {
        return patterns.stream().mapToLong(HexPattern::length).sum();
    }

    private int firstNumber(int packedColumns) {
        int first = packedColumns;
        for (HexPattern pattern : patterns) {
            first -= pattern.numbers();
        }
        return first;
    }

    private void reserve(int rows) {
        if (misfits.length <= rows) {
            misfits = new int[rows + rows / 8 + 1];
            words = new long[misfits.length];
            otherWords = new long[misfits.length];
            differences = new long[misfits.length];
        }
    }

    /** The arrays of a column of bytes. */
    private static final class Values {
        int[] offsets = new int[0];
        byte[] bytes = new byte[BytesColumn.SLACK_BYTES];

        int[] offsetsFor(int rows) {
            if (offsets.length <= rows) {
                offsets = new int[rows + rows / 8 + 1];
            }
            return offsets;
        }

        byte[] bytesFor(int rows) {
            if (bytes.length - BytesColumn.SLACK_BYTES < offsets[rows]) {
                bytes = new byte[offsets[rows] + offsets[rows] / 8 + BytesColumn.SLACK_BYTES];
            }
            return bytes;
        }
    }

    /** One column of ids. */
    private final class Ids {
        private final HexPattern pattern;
        private final Half[] halves;
        private final Values others = new Values();
        private final Values text = new Values();
        private long[][] numbers;
        private boolean[] differs;

        Ids(HexPattern pattern) {
            this.pattern = pattern;
            halves = new Half[2 * pattern.numbers()];
            Arrays.setAll(halves, half -> pattern.half(half / 2, half % 2));
        }

        void pack(List<Column> packed, int rows) {
            reserve(rows);
            if (differs == null || differs.length < rows) {
                numbers = new long[pattern.numbers()][rows];
                differs = new boolean[rows];
            }
            BytesColumn values = (BytesColumn) packed.get(pattern.column());
            toNumbers(values, rows);
            boolean any = Words.any(differences, rows);
            packed.set(pattern.column(), any ? misfits(values, rows) : empty(values, rows));
            for (int number = 0; number < numbers.length; number++) {
                packed.add(new LongColumn(numbers[number], any && number == 0 ? differs : null));
            }
        }

        private void toNumbers(BytesColumn values, int rows) {
            compareLengths(values, rows, pattern.length(), differences);
            for (int index = 0; index < halves.length; index++) {
                Half half = halves[index];
                long[] number = numbers[index / 2];
                if (index % 2 == 0) {
                    Arrays.fill(number, 0, rows, 0);
                }
                Words.gather(values.bytes(), values.offsets(), half.from(), rows, words);
                half.addDigits(words, rows, number);
                half.toText(number, rows, otherWords);
                half.addDifferences(words, otherWords, rows, differences);
            }
        }

        private BytesColumn empty(BytesColumn values, int rows) {
            BytesColumn.countUp(others.offsetsFor(rows), 0, rows, 0);
            return new BytesColumn(others.offsets, others.bytes, values.nulls(), 0);
        }

        /** Returns the values that do not fit, and zeroes their numbers. */
        private BytesColumn misfits(BytesColumn values, int rows) {
            int count = listMisfits(differences, values.offsets(), rows, misfits, others.offsetsFor(rows));
            byte[] bytes = others.bytesFor(rows);
            Arrays.fill(differs, 0, rows, false);
            for (int i = 0; i < count; i++) {
                int row = misfits[i];
                differs[row] = true;
                Words.copyWithSlack(
                        values.bytes(), values.offsets()[row], bytes, others.offsets[row], values.length(row));
                for (long[] number : numbers) {
                    number[row] = 0;
                }
            }
            return new BytesColumn(others.offsets, bytes, values.nulls());
        }

        /**
         * Restores the column's text. Text is written in whole words, which may overrun into the next value. So the
         * numbers are written from last to first, and the misfits after them.
         */
        BytesColumn unpack(Batch packed, int firstNumber) {
            int rows = packed.rows();
            reserve(rows);
            BytesColumn rest = (BytesColumn) packed.column(pattern.column());
            boolean[] isMisfit = packed.column(firstNumber).nulls();
            int[] offsets = text.offsetsFor(rows);
            int fixedLength = sumUpLengths(rest, isMisfit, rows, pattern.length(), offsets);
            byte[] bytes = text.bytesFor(rows);
            for (int index = halves.length - 2; index >= 0; index -= 2) {
                long[] number = ((LongColumn) packed.column(firstNumber + index / 2)).values();
                halves[index].toText(number, rows, words);
                halves[index + 1].toText(number, rows, otherWords);
                putHalves(
                        words,
                        halves[index].from(),
                        otherWords,
                        halves[index + 1].from(),
                        isMisfit,
                        rows,
                        offsets,
                        bytes);
            }
            for (int row = 0; isMisfit != null && row < rows; row++) {
                if (isMisfit[row]) {
                    Words.copy(rest.bytes(), rest.offsets()[row], bytes, offsets[row], rest.length(row));
                }
            }
            return new BytesColumn(offsets, bytes, rest.nulls(), fixedLength);
        }
    }

    private static void compareLengths(BytesColumn values, int rows, int length, long[] differences) {
        if (values.fixedLength() == length) {
            Arrays.fill(differences, 0, rows, 0);
            return;
        }
        int[] offsets = values.offsets();
        for (int row = 0; row < rows; row++) {
            differences[row] = (long) offsets[row + 1] - offsets[row] - length;
        }
    }

    /** Lists the rows that have a difference, and fills in the offsets of their values alone. It has no branch. */
    private static int listMisfits(long[] differences, int[] from, int rows, int[] misfits, int[] offsets) {
        int count = 0;
        int end = 0;
        for (int row = 0; row < rows; row++) {
            int isMisfit = (int) ((differences[row] | -differences[row]) >> (Long.SIZE - 1));
            misfits[count] = row;
            count -= isMisfit;
            end += (from[row + 1] - from[row]) & isMisfit;
            offsets[row + 1] = end;
        }
        return count;
    }

    /** Fills in the offsets of the whole values, and returns their {@link BytesColumn#fixedLength}. */
    private static int sumUpLengths(BytesColumn rest, boolean[] isMisfit, int rows, int length, int[] offsets) {
        if (isMisfit == null) {
            BytesColumn.countUp(offsets, 0, rows, length);
            return length;
        }
        int differences = 0;
        for (int row = 0; row < rows; row++) {
            int own = isMisfit[row] ? rest.length(row) : length;
            offsets[row + 1] = offsets[row] + own;
            differences |= own ^ offsets[1];
        }
        return differences == 0 && rows > 0 ? offsets[1] : BytesColumn.VARIABLE;
    }

    private static void putHalves(
            long[] lows,
            int lowAt,
            long[] highs,
            int highAt,
            boolean[] isMisfit,
            int rows,
            int[] offsets,
            byte[] bytes) {
        for (int row = 0; row < rows; row++) {
            if (isMisfit == null || !isMisfit[row]) {
                Words.put(bytes, offsets[row] + lowAt, lows[row]);
                Words.put(bytes, offsets[row] + highAt, highs[row]);
            }
        }
    }
}
