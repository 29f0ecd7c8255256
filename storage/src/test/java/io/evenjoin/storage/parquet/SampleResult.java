package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.parquet.schema.MessageTypeParser;

/** A result's columns and output batches, with the rows that they represent computed naively. */
final class SampleResult {
    record Field(ColumnKind kind, Side side, List<String> values) {}

    final List<Field> fields;
    final List<OutputBatch> outputs = new ArrayList<>();
    private final int batchRows;
    private final Random forms;
    private final Both<List<Batch>> batches;

    /** All fields have equally many values. */
    SampleResult(List<Field> fields) {
        this.fields = fields;
        this.batchRows = fields.get(0).values().size();
        this.forms = new Random(31L * batchRows + fields.size());
        this.batches = Both.of(side -> List.of(batch(side), batch(side), batch(side)));
    }

    static SampleResult random(Random random) {
        int batchRows = 1 + random.nextInt(2000);
        List<Field> fields = new ArrayList<>();
        for (int i = random.nextInt(8); i >= 0; i--) {
            ColumnKind kind = ColumnKind.values()[random.nextInt(ColumnKind.values().length)];
            fields.add(new Field(kind, random.nextBoolean() ? LEFT : RIGHT, randomValues(kind, batchRows, random)));
        }
        SampleResult sample = new SampleResult(fields);
        for (int i = random.nextInt(8); i >= 0; i--) {
            if (random.nextBoolean()) {
                int rows = 1 + random.nextInt(1500);
                sample.addPairs(sample.randomPositions(rows, random), sample.randomPositions(rows, random));
            } else {
                int rows = 2 + random.nextInt(random.nextBoolean() ? 20 : 1500);
                sample.addTile(rows, 2 + random.nextInt(8000 / rows), random);
            }
        }
        return sample;
    }

    /** The sides have the same columns, some with one change, and most pairs are of a row and its copy. */
    static SampleResult randomWithEqualColumns(Random random) {
        int batchRows = 1 + random.nextInt(2000);
        List<Field> fields = new ArrayList<>();
        for (int i = random.nextInt(4); i >= 0; i--) {
            ColumnKind kind = ColumnKind.values()[random.nextInt(ColumnKind.values().length)];
            List<String> values = randomValues(kind, batchRows, random);
            List<String> copy = new ArrayList<>(values);
            if (random.nextBoolean()) {
                copy.set(random.nextInt(batchRows), random.nextBoolean() ? null : kind.value(-1, false));
            }
            fields.addAll(List.of(new Field(kind, LEFT, values), new Field(kind, RIGHT, copy)));
        }
        SampleResult sample = new SampleResult(fields);
        for (int i = random.nextInt(12); i >= 0; i--) {
            int[] rows = sample.randomPositions(1 + random.nextInt(700), random);
            sample.addPairs(rows, random.nextInt(8) > 0 ? rows : sample.randomPositions(rows.length, random));
        }
        return sample;
    }

    static Field distinct(ColumnKind kind, Side side, int rows) {
        return new Field(
                kind,
                side,
                IntStream.range(0, rows).mapToObj(row -> kind.value(row, false)).toList());
    }

    void addPairs(int[] leftRows, int[] rightRows) {
        Batch left = anyBatch(LEFT);
        Batch right = anyBatch(RIGHT);
        outputs.add(new RowPairs(
                unlessPadding(left, leftRows), leftRows, unlessPadding(right, rightRows), rightRows, leftRows.length));
    }

    void addTile(int leftRows, int rightRows, Random random) {
        outputs.add(new Tile(chunk(anyBatch(LEFT), leftRows, random), chunk(anyBatch(RIGHT), rightRows, random)));
    }

    ResultLayout layout() {
        StringBuilder schema = new StringBuilder("message result {");
        List<ResultField> resultFields = new ArrayList<>();
        int[] columns = new int[2];
        for (Field field : fields) {
            String name = "c" + resultFields.size();
            schema.append(field.kind().parquetType.formatted(name));
            ResultColumn source =
                    new ResultColumn(field.side(), columns[field.side().ordinal()]++);
            resultFields.add(field.kind().field(source, name));
        }
        return new ResultLayout(MessageTypeParser.parseMessageType(schema + "}"), Map.of(), resultFields);
    }

    List<DataFile> write(Path folder, WriterLimits limits) throws IOException {
        return write(folder, layout(), limits);
    }

    List<DataFile> write(Path folder, ResultLayout layout, WriterLimits limits) throws IOException {
        try (ResultWriter writer = new ResultWriter(layout.withStatistics(), filesIn(folder), limits)) {
            outputs.forEach(writer::accept);
            return writer.finish();
        }
    }

    static FileSource filesIn(Path folder) throws IOException {
        Files.createDirectories(folder);
        AtomicInteger count = new AtomicInteger();
        return () -> {
            String name = count.getAndIncrement() + ".parquet";
            return new NewFile(name, Files.newOutputStream(folder.resolve(name)));
        };
    }

    /** How often each row is in the result. */
    Map<List<String>, Long> expectedRows() {
        Map<List<String>, Long> rows = new HashMap<>();
        for (OutputBatch output : outputs) {
            for (int i = 0; i < output.rows(); i++) {
                String[] row = new String[fields.size()];
                for (int column = 0; column < row.length; column++) {
                    Field field = fields.get(column);
                    int position = position(output, field.side(), i);
                    row[column] =
                            position == RowPairs.PADDING ? null : field.values().get(position);
                }
                rows.merge(Arrays.asList(row), 1L, Long::sum);
            }
        }
        return rows;
    }

    private static int position(OutputBatch output, Side side, int row) {
        if (output instanceof Tile tile) {
            int width = tile.right().rows();
            return tile.chunk(side).positions()[tile.chunk(side).from() + side.of(row / width, row % width)];
        }
        return ((RowPairs) output).positions(side)[row];
    }

    /** A side's batches have the same rows, and differ in which of their columns have a dictionary. */
    private Batch anyBatch(Side side) {
        return batches.on(side).get(forms.nextInt(batches.on(side).size()));
    }

    private Column column(Field field) {
        Column plain = field.kind().column(field.values());
        boolean text = field.kind() == ColumnKind.STRING || field.kind() == ColumnKind.BINARY;
        return text && forms.nextBoolean() ? ColumnKind.withDictionary((BytesColumn) plain, batchRows, forms) : plain;
    }

    private Batch batch(Side side) {
        List<Column> columns = fields.stream()
                .filter(field -> field.side() == side)
                .map(this::column)
                .toList();
        return new Batch(batchRows, columns);
    }

    private static Batch unlessPadding(Batch batch, int[] positions) {
        return Arrays.stream(positions).allMatch(row -> row == RowPairs.PADDING) ? new Batch(0, List.of()) : batch;
    }

    private Tile.Chunk chunk(Batch batch, int rows, Random random) {
        int from = random.nextInt(3);
        return new Tile.Chunk(batch, random.ints(from + rows + 1, 0, batchRows).toArray(), from, from + rows);
    }

    /** Scattered rows or rising ones, with runs and padding among them; or nothing but padding. */
    private int[] randomPositions(int rows, Random random) {
        int[] positions = new int[rows];
        double paddingShare = new double[] {0, 0, 0.1, 1}[random.nextInt(4)];
        double runShare = new double[] {0, 0.6, 0.98}[random.nextInt(3)];
        boolean rising = random.nextBoolean();
        for (int i = 0; i < rows; i++) {
            int next = rising ? i % batchRows : random.nextInt(batchRows);
            boolean runs = i > 0 && random.nextDouble() < runShare;
            positions[i] = runs ? positions[i - 1] : random.nextDouble() < paddingShare ? RowPairs.PADDING : next;
        }
        return positions;
    }

    private static List<String> randomValues(ColumnKind kind, int rows, Random random) {
        int distinct = new int[] {1, 3, 100, 1_000_000}[random.nextInt(4)];
        double nullShare = new double[] {0, 0, 0.05, 0.5, 0.995, 1}[random.nextInt(6)];
        boolean rising = random.nextInt(3) == 0;
        long base = random.nextInt(100);
        List<String> values = new ArrayList<>();
        for (int row = 0; row < rows; row++) {
            long seed = base + (rising ? row : random.nextInt(distinct));
            values.add(random.nextDouble() < nullShare ? null : kind.value(seed, rising));
        }
        return values;
    }
}
