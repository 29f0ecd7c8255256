package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.parquet.schema.MessageTypeParser;

/**
 * Times the writer alone, on one core, with a twentieth of the keys of the {@code uniform} workload. The arguments are
 * that workload's folder, a folder to write to, and shapes: {@code pairs} for the full join, or {@code 10x1000} for
 * tiles of that size, as many as there are rows for.
 */
public final class WriterBenchmark {
    private static final int PIECE_ROWS = 4096;
    private static final int RUNS = 5;
    private static final List<Kind> KINDS = List.of(
            Kind.LONG,
            Kind.STRING,
            Kind.INT,
            Kind.LONG,
            Kind.INT,
            Kind.STRING, //
            Kind.LONG,
            Kind.STRING,
            Kind.INT,
            Kind.LONG,
            Kind.DOUBLE,
            Kind.STRING);
    private static final int SIDE_COLUMNS = 6;

    private final Statement duckDb;
    private final Batch left;
    private final Batch right;

    private WriterBenchmark(Statement duckDb, String workload) throws SQLException {
        this.duckDb = duckDb;
        left = load(LEFT, "click_campaign, epoch_us(clicked_at), (cost * 10000)::INTEGER, country", workload);
        right = load(RIGHT, "shown_campaign, epoch_us(shown_at), bid, publisher", workload);
    }

    public static void main(String[] args) throws IOException, SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duckDb = connection.createStatement()) {
            WriterBenchmark benchmark = new WriterBenchmark(duckDb, args[0]);
            for (String shape : Arrays.copyOfRange(args, 2, args.length)) {
                time(
                        shape,
                        shape.equals("pairs") ? benchmark.pairs() : benchmark.tiles(shape),
                        Path.of(args[1], shape));
            }
        }
    }

    private static void time(String shape, List<OutputBatch> pieces, Path folder) throws IOException {
        double rows = (double) pieces.stream().mapToLong(OutputBatch::rows).sum();
        StringBuilder nanosPerRow = new StringBuilder();
        List<DataFile> files = List.of();
        for (int run = 0; run < RUNS; run++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            try (ResultWriter writer = new ResultWriter(layout(), Sample.filesIn(folder))) {
                pieces.forEach(writer::accept);
                files = writer.finish();
            }
            long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
            nanosPerRow.append(" %.3g".formatted((double) nanos / rows));
        }
        double bytes = (double) files.stream().mapToLong(DataFile::bytes).sum();
        System.out.printf(
                "%-14s %,15.0f rows %3d files %9.4f B/row   ns/row:%s%n",
                shape, rows, files.size(), bytes / rows, nanosPerRow);
    }

    private static ResultLayout layout() {
        StringBuilder schema = new StringBuilder("message result {");
        List<ResultField> fields = new ArrayList<>();
        for (int i = 0; i < KINDS.size(); i++) {
            schema.append(KINDS.get(i).parquetType.formatted("c" + i));
            fields.add(new ResultField.Flat(new ResultColumn(i < SIDE_COLUMNS ? LEFT : RIGHT, i % SIDE_COLUMNS)));
        }
        return new ResultLayout(MessageTypeParser.parseMessageType(schema + "}"), Map.of(), fields);
    }

    private Batch load(Side side, String columns, String workload) throws SQLException {
        String table = side.of("l", "r");
        duckDb.execute(
                "CREATE TABLE %s AS SELECT #1, device_id, %s FROM '%s/%s/*.parquet' WHERE hash(device_id) %% 20 = 0"
                        .formatted(table, columns, workload, side.of("left", "right")));
        List<Column> loaded = new ArrayList<>();
        List<String> values = List.of();
        for (int i = 0; i < SIDE_COLUMNS; i++) {
            values = query("SELECT #%d::VARCHAR FROM %s ORDER BY rowid".formatted(i + 1, table));
            loaded.add(KINDS.get(side.of(0, SIDE_COLUMNS) + i).column(values));
        }
        return new Batch(values.size(), loaded);
    }

    private List<OutputBatch> pairs() throws SQLException {
        String positions = "SELECT coalesce(%s.rowid, -1) FROM l FULL JOIN r USING (device_id)"
                + " ORDER BY md5(device_id), r.rowid, l.rowid";
        int[] leftRows = query(positions.formatted("l")).stream()
                .mapToInt(Integer::parseInt)
                .toArray();
        int[] rightRows = query(positions.formatted("r")).stream()
                .mapToInt(Integer::parseInt)
                .toArray();
        List<OutputBatch> pieces = new ArrayList<>();
        for (int from = 0; from < leftRows.length; from += PIECE_ROWS) {
            int to = Math.min(leftRows.length, from + PIECE_ROWS);
            pieces.add(new RowPairs(
                    left,
                    Arrays.copyOfRange(leftRows, from, to),
                    right,
                    Arrays.copyOfRange(rightRows, from, to),
                    to - from));
        }
        return pieces;
    }

    /** Up to a billion rows, or one tile. */
    private List<OutputBatch> tiles(String shape) {
        int[] sides =
                Arrays.stream(shape.split("x")).mapToInt(Integer::parseInt).toArray();
        Batch keyedLeft = withKeys(left, sides[0]);
        Batch keyedRight = withKeys(right, sides[1]);
        int[] positions = IntStream.range(0, left.rows()).toArray();
        List<OutputBatch> pieces = new ArrayList<>();
        for (int i = 0; i < Math.min(left.rows() / sides[0], right.rows() / sides[1]); i++) {
            pieces.add(new Tile(
                    new Tile.Chunk(keyedLeft, positions, i * sides[0], (i + 1) * sides[0]),
                    new Tile.Chunk(keyedRight, positions, i * sides[1], (i + 1) * sides[1])));
            if (pieces.get(0).rows() * pieces.size() > 1_000_000_000) {
                break;
            }
        }
        return pieces;
    }

    private static Batch withKeys(Batch batch, int rowsPerKey) {
        List<Column> columns = new ArrayList<>(batch.columns());
        List<String> keys = IntStream.range(0, batch.rows())
                .mapToObj(row -> Long.toHexString((row / rowsPerKey + 1) * 0x9E3779B97F4A7C15L))
                .toList();
        columns.set(1, Kind.STRING.column(keys));
        return new Batch(batch.rows(), columns);
    }

    private List<String> query(String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (ResultSet result = duckDb.executeQuery(sql)) {
            while (result.next()) {
                values.add(result.getString(1));
            }
        }
        return values;
    }
}
