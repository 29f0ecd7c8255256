package io.evenjoin.core.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RectanglesTest {
    private static final int SIDE = 2000;

    static Stream<Arguments> conditions() {
        return Stream.of(
                covered("all but one of each row", (row, column) -> row * 7 % SIDE != column, 0.85),
                covered("another class", (row, column) -> row % 5 != column % 5, 0.9),
                covered("a lesser value", (row, column) -> row * 7 % SIDE < column * 11 % SIDE, 0.8),
                covered("no pattern", (row, column) -> Integer.bitCount((row * SIDE + column) * 0x9e3779b1) > 15, 0));
    }

    @ParameterizedTest
    @MethodSource("conditions")
    void everyBitIsReturnedOnceAndMostInRectangles(BiPredicate<Integer, Integer> passes, double leastCovered) {
        BitSet expected = new BitSet();
        long[][] bits = new long[SIDE][SIDE / Long.SIZE + 1];
        IntStream.range(0, SIDE * SIDE)
                .filter(pair -> passes.test(pair / SIDE, pair % SIDE))
                .forEach(pair -> {
                    expected.set(pair);
                    bits[pair / SIDE][pair % SIDE / Long.SIZE] |= 1L << pair % SIDE;
                });
        int[] names = IntStream.range(0, SIDE).toArray();
        Rectangles rectangles = new Rectangles(bits, names, names, 48);

        BitSet found = new BitSet();
        long covered = 0;
        for (var next = rectangles.next(); next != null; next = rectangles.next()) {
            for (int row : next.rows()) {
                IntStream.of(next.columns()).forEach(column -> found.set(row * SIDE + column));
                covered += next.columns().length;
            }
        }
        long listed = 0;
        int[] rows = new int[100];
        int[] columns = new int[100];
        for (int count = 1; count > 0; listed += count) {
            count = rectangles.listRest(rows, columns, rows.length);
            IntStream.range(0, count).forEach(i -> found.set(rows[i] * SIDE + columns[i]));
        }

        assertThat(found.equals(expected)).isTrue();
        assertThat(covered + listed).isEqualTo(expected.cardinality());
        assertThat((double) covered / expected.cardinality()).isGreaterThanOrEqualTo(leastCovered);
    }

    private static Arguments covered(String name, BiPredicate<Integer, Integer> passes, double part) {
        return Arguments.of(Named.of(name, passes), part);
    }
}
