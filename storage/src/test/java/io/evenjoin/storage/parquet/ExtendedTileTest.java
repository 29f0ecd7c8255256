package io.evenjoin.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.ExtendedTile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A column of both sides, {@code 10000 * l + r} or null where {@code l = r}, lines up with the sides' unexpanded columns. */
class ExtendedTileTest {
    private static final WriterLimits SMALL =
            new WriterLimits(1 << 12, 1 << 10, 1 << 11, 1 << 15, 1 << 11, 1 << 14, 1 << 18);

    private static final class Codes implements ExtendedTile.PairColumns {
        private final Side side;
        private long expandedPairs;

        /** As with large values, {@link #of} answers for no more pairs than this. */
        private final int maxAnswered;

        Codes(Side side, int maxAnswered) {
            this.side = side;
            this.maxAnswered = maxAnswered;
        }

        @Override
        public int count() {
            return 1;
        }

        @Override
        public Batch of(RowPairs pairs) {
            long[] values = new long[Math.min(maxAnswered, pairs.count())];
            boolean[] nulls = new boolean[values.length];
            for (int i = 0; i < values.length; i++) {
                nulls[i] = pairs.leftRows()[i] == pairs.rightRows()[i];
                values[i] = nulls[i] ? 0 : 10_000L * pairs.leftRows()[i] + pairs.rightRows()[i];
            }
            return new Batch(values.length, List.of(new LongColumn(values, nulls)));
        }

        @Override
        public void expand(Tile part, Consumer<OutputBatch> lists) {
            expandedPairs += part.rows();
            part.expand(Math.min(100, maxAnswered), pairs -> {
                Batch own = new Gatherer().gather(pairs.batch(side), pairs.positions(side), 0, pairs.count());
                lists.accept(pairs.with(
                        side,
                        own.plus(of(pairs).columns()),
                        IntStream.range(0, pairs.count()).toArray()));
            });
        }
    }

    @ParameterizedTest
    @CsvSource({"LEFT, 700, 300, 0.1", "RIGHT, 700, 300, 0.1", "LEFT, 130, 999, 0.1", "RIGHT, 7, 5, 1"})
    void everyPairGetsItsOwnValue(Side side, int leftRows, int rightRows, double mostExpanded, @TempDir Path folder)
            throws Exception {
        Codes codes = new Codes(side, Integer.MAX_VALUE);
        assertExact(codes, leftRows, rightRows, SMALL, folder);
        assertThat((double) codes.expandedPairs).isLessThanOrEqualTo(mostExpanded * leftRows * rightRows);
    }

    /** The row groups are so small that the column fills them after a few outer rows, or within the first. */
    @ParameterizedTest
    @CsvSource({"LEFT, 37, 2048", "RIGHT, 1000, 2048", "RIGHT, 5, 128", "LEFT, 1, 128"})
    void aSliceEndsWhereItsColumnFillsARowGroup(Side side, int maxAnswered, int groupBytes, @TempDir Path folder)
            throws Exception {
        Codes codes = new Codes(side, maxAnswered);
        assertExact(
                codes,
                300,
                70,
                new WriterLimits(groupBytes, 1 << 10, 1 << 11, groupBytes, 1 << 9, 1 << 14, 1 << 18),
                folder);
    }

    private static void assertExact(Codes codes, int leftRows, int rightRows, WriterLimits limits, Path folder)
            throws Exception {
        Side side = codes.side;
        ResultLayout layout = new ResultLayout(
                MessageTypeParser.parseMessageType(
                        "message m { optional int64 l; optional int64 code; optional int64 r; }"),
                Map.of(),
                List.of(field(Side.LEFT, 0), field(side, 1), field(Side.RIGHT, 0)));
        try (ResultWriter writer = new ResultWriter(layout, SampleResult.filesIn(folder), limits)) {
            writer.accept(new ExtendedTile(new Tile(shuffled(leftRows), shuffled(rightRows)), side, codes));
            writer.finish();
        }

        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                ResultSet counts = duckDb.createStatement()
                        .executeQuery(
                                "SELECT count(*), count(DISTINCT (l, r)) FILTER (code IS NOT DISTINCT FROM if(l = r, NULL, 10000 * l + r)) FROM '"
                                        + folder + "/*.parquet'")) {
            counts.next();
            assertThat(List.of(counts.getInt(1), counts.getInt(2))).containsOnly(leftRows * rightRows);
        }
    }

    private static ResultField field(Side side, int index) {
        return new ResultField.Flat(new ResultColumn(side, index));
    }

    /** Each row's value is its position. */
    private static Tile.Chunk shuffled(int rows) {
        Column values = new LongColumn(LongStream.range(0, rows).toArray(), null);
        int[] positions = IntStream.concat(
                        IntStream.of(-1),
                        new Random(rows).ints(0, rows).distinct().limit(rows))
                .toArray();
        return new Tile.Chunk(new Batch(rows, List.of(values)), positions, 1, rows + 1);
    }
}
