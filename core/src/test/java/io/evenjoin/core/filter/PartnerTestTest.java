package io.evenjoin.core.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.EntryLister.Chunk;
import io.evenjoin.core.filter.KeysFirstPlan.Form;
import io.evenjoin.core.filter.PartnerBits.Answers;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Both forms of the test, from the listing of the keys to the answers. A row is its key and its two band values. */
class PartnerTestTest {
    private static final int PARTS = 3;
    private static final Key KEY = new Key(List.of(new Key.Part(0, false)), List.of(1, 2));

    private static final JoinSpec SPEC = new JoinSpec(
            JoinType.FULL,
            Both.of(side -> Collections.nCopies(3, ColumnType.LONG)),
            Both.of(side -> KEY),
            new Band(List.of(
                    new Band.Bound(Side.RIGHT, new Both<>(1, 1), false),
                    new Band.Bound(Side.LEFT, new Both<>(2, 2), false))),
            false,
            new Tuning(1, 1024, 16, 1, 2, 1),
            Packing.NONE,
            KeyHash.of(1));

    private record Listing(List<Chunk> chunks, EntryLister.Summary summary, List<KeyFilter> parts) {
        KeyFilter filter() {
            return new KeyFilter(parts.stream().map(part -> part.parts()[0]).toArray(long[][]::new));
        }
    }

    @ParameterizedTest
    @EnumSource
    void noRowWithAPartnerIsRejectedWhateverTheCellsAndTimes(Form form) {
        int rejected = 0;
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int cellBits = new int[] {KeyedRows.NO_CELLS, 0, 3, 5, 63}[seed % 5];
            Both<long[][]> rows = Both.of(side -> Stream.generate(() -> randomRow(random))
                    .limit(random.nextInt(80))
                    .toArray(long[][]::new));
            for (Side side : Side.values()) {
                List<Integer> kept = kept(testOf(form, side, rows, cellBits), side, rows.on(side), cellBits);
                List<Integer> matching = IntStream.range(0, rows.on(side).length)
                        .filter(row -> Stream.of(rows.on(side.other()))
                                .anyMatch(other -> match(side, rows.on(side)[row], other)))
                        .boxed()
                        .toList();
                assertThat(kept).as("seed %d", seed).containsAll(matching);
                rejected += rows.on(side).length - kept.size();
            }
        }
        assertThat(rejected).isGreaterThan(5000);
    }

    @ParameterizedTest
    @EnumSource
    void aRowThatWasNotListedIsAnError(Form form) {
        long[][] listed = {{1, 10, 10}, {2, 20, 20}};
        for (long[] changed : new long[][] {{3, 20, 20}, {2, 21, 21}}) {
            PartnerTest test = testOf(form, Side.LEFT, Both.of(side -> listed), KeyedRows.NO_CELLS);

            assertThatThrownBy(() -> kept(test, Side.LEFT, new long[][] {listed[0], changed}, KeyedRows.NO_CELLS))
                    .hasMessageContaining("NOT_REPEATABLE");
        }
    }

    @Test
    void bitsRefuseRowsInAnotherOrder() {
        long[][] listed = {{1, 0, 0}, {2, 0, 0}};
        PartnerTest test = testOf(Form.BITS, Side.LEFT, Both.of(side -> listed), KeyedRows.NO_CELLS);

        assertThatThrownBy(() -> kept(test, Side.LEFT, new long[][] {listed[1], listed[0]}, KeyedRows.NO_CELLS))
                .hasMessageContaining("NOT_REPEATABLE");
    }

    @Test
    void aSecondScanMustKeepTheSameRows() {
        long[][] first = {{1, 0, 0}, {2, 0, 0}};
        Both<long[][]> rows = new Both<>(first, new long[][] {first[0]});
        PartnerTest routing = testOf(Form.FILTER, Side.LEFT, rows, KeyedRows.NO_CELLS);
        PartnerTest padding = testOf(Form.FILTER, Side.LEFT, rows, KeyedRows.NO_CELLS);
        kept(routing, Side.LEFT, first, KeyedRows.NO_CELLS);
        kept(padding, Side.LEFT, new long[][] {first[1], first[0]}, KeyedRows.NO_CELLS);

        assertThatThrownBy(() -> padding.requireKeptChecksum(routing.keptChecksum()))
                .hasMessageContaining("NOT_REPEATABLE");
    }

    @Test
    void aHotKeyIsListedSeldom() {
        long[][] rows = IntStream.range(0, 10_000)
                .mapToObj(row -> new long[] {row % 10 == 0 ? row : -1, 0, 0})
                .toArray(long[][]::new);

        List<Chunk> chunks = list(Side.LEFT, rows, KeyedRows.NO_CELLS).chunks();

        assertThat(chunks.stream()
                        .mapToInt(chunk -> chunk.fingerprints().length)
                        .sum())
                .isBetween(1001, 1050);
    }

    /** Its second value may lie before its first, far from it, or at the end of the range. */
    private static long[] randomRow(Random random) {
        long time = random.nextLong(-200, 200);
        long[] row = {random.nextInt(20), time, time + (random.nextInt(9) == 0 ? 150 : random.nextLong(-8, 8))};
        if (random.nextInt(20) == 0) {
            row[1 + random.nextInt(2)] = random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        return row;
    }

    private static boolean match(Side side, long[] row, long[] other) {
        List<Band.Bound> bounds = SPEC.band().bounds();
        return row[0] == other[0]
                && bounds.get(0).holds(side, row[1], other[1])
                && bounds.get(1).holds(side, row[2], other[2]);
    }

    private static List<Integer> kept(PartnerTest test, Side side, long[][] rows, int cellBits) {
        int[] kept = new int[rows.length];
        int count = test.selectKept(keyed(side, rows, cellBits), kept);
        test.end();
        return Arrays.stream(kept, 0, count).boxed().toList();
    }

    private static PartnerTest testOf(Form form, Side side, Both<long[][]> rows, int cellBits) {
        Both<Listing> listings = Both.of(each -> list(each, rows.on(each), cellBits));
        Listing own = listings.on(side);
        Listing other = listings.on(side.other());
        List<List<Answers>> answers = IntStream.range(0, PARTS)
                .mapToObj(part -> own.chunks().stream()
                        .filter(chunk -> chunk.part() == part)
                        .map(Chunk::fingerprints)
                        .map(chunk -> new Answers(
                                chunk.length, other.parts().get(part).lookUp(chunk)))
                        .toList())
                .toList();
        return new PartnerTest(
                side,
                form == Form.FILTER
                        ? new FilteredEntries(own.filter(), other.filter())
                        : new PartnerBits(SPEC.tuning(), answers, own.summary().checksum()),
                listings.map(listing -> listing.summary().reach()));
    }

    /** Lists the rows one at a time, so that the test sees other batches. */
    private static Listing list(Side side, long[][] rows, int cellBits) {
        EntryLister lister = new EntryLister(
                SPEC,
                side,
                PARTS,
                Stream.of(rows)
                        .map(row -> keyed(side, new long[][] {row}, cellBits))
                        .iterator());
        List<Chunk> chunks = new ArrayList<>();
        lister.forEachRemaining(chunks::add);
        List<KeyFilter> parts =
                Stream.generate(() -> KeyFilter.ofWords(64)).limit(PARTS).toList();
        chunks.forEach(chunk -> parts.get(chunk.part()).addAll(chunk.fingerprints()));
        return new Listing(chunks, lister.summary(), parts);
    }

    private static KeyedRows keyed(Side side, long[][] rows, int cellBits) {
        List<Column> columns = IntStream.range(0, 3)
                .<Column>mapToObj(column -> new LongColumn(
                        Stream.of(rows).mapToLong(row -> row[column]).toArray(), null))
                .toList();
        return new KeyedRows(cellBits).load(SPEC, side, KEY, new Batch(rows.length, columns));
    }
}
