package io.evenjoin.core.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Halves the hexadecimal ids of a batch before it is serialised, by moving them into further columns of numbers. A value
 * that does not fit its column's {@link HexPattern} stays where it is, and its first number is null. So the patterns
 * affect only speed. {@link BatchDeserializer} gives the values back, and nothing after it sees the numbers.
 *
 * <pre>
 *   device               country          device      country   number
 *   '3fa85f6457174562'   'DE'             ''          'DE'      0x2...3
 *   'crawler'            'US'      -->    'crawler'   'US'      null
 *   null                 'US'             null        'US'      null
 * </pre>
 */
public final class HexPacker {
    private final SortedMap<Integer, HexPattern> patterns = new TreeMap<>();
    private final List<Scratch> scratch = new ArrayList<>();

    /** Takes the patterns from a batch. */
    public HexPacker(Batch sample) {
        for (int index = 0; index < sample.columns().size(); index++) {
            int column = index;
            if (sample.column(column) instanceof BytesColumn values) {
                HexPattern.of(values, sample.rows()).ifPresent(pattern -> {
                    patterns.put(column, pattern);
                    scratch.add(new Scratch(column, pattern));
                });
            }
        }
    }

    public boolean packsLike(HexPacker other) {
        return patterns.equals(other.patterns);
    }

    /** Returns a builder of the format for batches that this has packed. */
    public RowFormat.Builder newFormat() {
        return new RowFormat.Builder(patterns);
    }

    /** The result is valid until the next call. */
    public Batch pack(Batch batch) {
        List<Column> columns = new ArrayList<>(batch.columns());
        scratch.forEach(each -> each.pack(columns, batch.rows()));
        return new Batch(batch.rows(), columns);
    }

    private static final class Scratch {
        private final int column;
        private final HexPattern pattern;
        private long[][] numbers;
        private boolean[] differs;
        private int[] offsets = new int[0];
        private byte[] bytes = new byte[BytesColumn.SLACK_BYTES];

        Scratch(int column, HexPattern pattern) {
            this.column = column;
            this.pattern = pattern;
        }

        void pack(List<Column> columns, int rows) {
            if (offsets.length <= rows) {
                numbers = new long[pattern.numbers()][rows];
                differs = new boolean[rows];
                offsets = new int[rows + 1];
            }
            BytesColumn values = (BytesColumn) columns.get(column);
            boolean any = flagOtherLengths(values, rows);
            for (int number = 0; number < numbers.length; number++) {
                any |= pattern.pack(number, values, rows, differs, numbers[number]);
            }
            columns.set(column, any ? flagged(values, rows) : empty(values, rows));
            for (int number = 0; number < numbers.length; number++) {
                columns.add(new LongColumn(numbers[number], any && number == 0 ? differs : null));
            }
        }

        private boolean flagOtherLengths(BytesColumn values, int rows) {
            int length = pattern.length();
            if (values.fixedLength() == length) {
                Arrays.fill(differs, 0, rows, false);
                return false;
            }
            boolean any = false;
            for (int row = 0; row < rows; row++) {
                differs[row] = values.length(row) != length;
                any |= differs[row];
            }
            return any;
        }

        private BytesColumn empty(BytesColumn values, int rows) {
            BytesColumn.countUp(offsets, 0, rows, 0);
            return new BytesColumn(offsets, bytes, values.nulls(), 0);
        }

        private BytesColumn flagged(BytesColumn values, int rows) {
            int most = values.offsets()[rows] - values.offsets()[0] + BytesColumn.SLACK_BYTES;
            if (bytes.length < most) {
                bytes = new byte[most];
            }
            for (int row = 0, end = 0; row < rows; row++) {
                if (differs[row]) {
                    Words.copyWithSlack(values.bytes(), values.offsets()[row], bytes, end, values.length(row));
                    end += values.length(row);
                }
                offsets[row + 1] = end;
            }
            return new BytesColumn(offsets, bytes, values.nulls());
        }
    }
}
