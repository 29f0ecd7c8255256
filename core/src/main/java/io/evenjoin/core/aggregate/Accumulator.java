package io.evenjoin.core.aggregate;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.result.Tile.Chunk;
import java.util.Arrays;
import java.util.List;

/**
 * The state of one {@link AggregateCall} for every group. A group's state is three adjacent words, so that a row costs
 * one cache miss.
 */
final class Accumulator {
    static final int WORDS = 3;

    private static final int COUNT = 0;
    private static final int LOW = 1;
    private static final int HIGH = 2;

    private final AggregateCall call;
    private long[] states = new long[WORDS];

    Accumulator(AggregateCall call) {
        this.call = call;
    }

    AggregateCall call() {
        return call;
    }

    void makeRoom(int groups) {
        if (states.length < WORDS * groups) {
            states = Arrays.copyOf(states, Math.max(WORDS * groups, 2 * states.length));
        }
    }

    /** Adds each row's value to its group, {@code times} times. */
    void add(Chunk rows, int[] groups, long times) {
        Column column = rows.batch().column(call.column().index());
        long[] values = call.kind() == AggregateCall.Kind.COUNT ? null : ((LongColumn) column).values();
        boolean[] nulls = column.nulls();
        int[] positions = rows.positions();
        for (int i = 0, from = rows.from(); i < groups.length; i++) {
            int row = positions[from + i];
            if (nulls == null || !nulls[row]) {
                add(WORDS * groups[i], values == null ? 0 : values[row], times);
            }
        }
    }

    /** Aggregates all these rows into group 0 of a new accumulator. */
    static Accumulator of(AggregateCall call, Chunk rows) {
        Accumulator whole = new Accumulator(call);
        whole.add(rows, new int[rows.rows()], 1);
        return whole;
    }

    /** Merges the result of {@link #of} into each of these groups. */
    void addToEach(int[] groups, Accumulator whole) {
        long[] state = whole.states;
        for (int i = 0; i < groups.length && state[COUNT] > 0; i++) {
            merge(WORDS * groups[i], state[COUNT], state[LOW], state[HIGH]);
        }
    }

    List<Column> columns(int groups) {
        long[][] words = new long[WORDS][groups];
        boolean[] isEmpty = new boolean[groups];
        for (int group = 0; group < groups; group++) {
            for (int word = 0; word < WORDS; word++) {
                words[word][group] = states[WORDS * group + word];
            }
            isEmpty[group] = words[COUNT][group] == 0;
        }
        return List.of(
                new LongColumn(words[COUNT], null),
                new LongColumn(words[LOW], isEmpty),
                new LongColumn(words[HIGH], null));
    }

    private void add(int at, long value, long times) {
        switch (call.kind()) {
            case EXACT_SUM -> merge(at, times, value * times, Math.multiplyHigh(value, times));
            case REAL_SUM -> {
                double real = call.real() ? longBitsToDouble(value) : (double) value;
                merge(at, times, doubleToRawLongBits(real * (double) times), 0);
            }
            default -> merge(at, times, value, 0);
        }
    }

    private void merge(int at, long count, long low, long high) {
        long before = states[at + LOW];
        boolean isFirst = states[at + COUNT] == 0;
        states[at + COUNT] = Math.addExact(states[at + COUNT], count);
        states[at + LOW] = switch (call.kind()) {
            case COUNT -> 0;
            case EXACT_SUM -> {
                states[at + HIGH] += high + (Long.compareUnsigned(before + low, before) < 0 ? 1 : 0);
                yield before + low;
            }
            case REAL_SUM -> doubleToRawLongBits(longBitsToDouble(before) + longBitsToDouble(low));
            case MINIMUM -> isFirst || isLess(low, before) ? low : before;
            case MAXIMUM -> isFirst || isLess(before, low) ? low : before;
        };
    }

    /** NaN is the greatest double, as in SQL. */
    private boolean isLess(long a, long b) {
        return call.real() ? Double.compare(longBitsToDouble(a), longBitsToDouble(b)) < 0 : a < b;
    }
}
