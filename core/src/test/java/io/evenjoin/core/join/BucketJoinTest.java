package io.evenjoin.core.join;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.HexPattern;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.shuffle.Mapper;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.WorkUnit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One bucket of hexadecimal ids, from its mappers to its pairs. Each row has a key and one more id. */
class BucketJoinTest {
    private static final List<ColumnType> COLUMNS = List.of(ColumnType.BYTES, ColumnType.BYTES);

    private static final List<LongFunction<String>> SHAPES = List.of(
            id -> "%016x".formatted(Key.mix(id)),
            id -> "%016x".formatted(Key.mix(id)).toUpperCase(Locale.ROOT),
            id -> new UUID(Key.mix(id), Key.mix(~id)).toString(),
            id -> "u-%09x".formatted(id),
            id -> "user " + id,
            id -> null);

    @TempDir
    static Path spills;

    private final JoinSpec spec = new JoinSpec(
            JoinType.FULL,
            Both.of(side -> COLUMNS),
            Both.of(side -> new Key(List.of(new Key.Part(0, true)))),
            new Band(List.of()),
            true,
            new Tuning(1, 1 << 30, 128, 1, 2, 1),
            Packing.NONE,
            KeyHash.of(1));

    private final List<Frame> frames = new ArrayList<>();
    private final Both<List<List<String>>> tables = Both.of(side -> new ArrayList<>());
    private int mappers;

    /** Most mappers of a side agree on the shapes, some do not, and a few rows of each have yet another. */
    @Test
    void joinsIdsOfAnyShapesInAnyMemory() {
        for (int seed = 0; seed < 150; seed++) {
            Random random = new Random(seed);
            BucketJoinTest bucket = new BucketJoinTest();
            int usualKey = random.nextInt(5);
            for (Side side : Side.values()) {
                int usualId = random.nextInt(SHAPES.size());
                for (int mapper = random.nextInt(9); mapper > 0; mapper--) {
                    int key = random.nextInt(5) == 0 ? random.nextInt(5) : usualKey;
                    int id = random.nextInt(5) == 0 ? random.nextInt(SHAPES.size()) : usualId;
                    bucket.map(side, 1 + random.nextInt(900), key, id, random.nextInt(3) / 20.0, random);
                }
            }

            assertThat(bucket.join(bucket.resources(20_000L << random.nextInt(9))))
                    .as("seed %d", seed)
                    .isEqualTo(bucket.expected());
        }
    }

    /** A join that feeds other operators must give its rows in the same order each time. */
    @Test
    void thePatternsOfABucketDoNotDependOnTheOrderOfItsFrames() {
        Random random = new Random(1);
        for (int shape : new int[] {0, 0, 0, 0, 0, 1, 2}) {
            map(Side.LEFT, 100, shape, 4, 0, random);
        }
        Set<List<HexPattern>> chosen = new HashSet<>();
        for (int order = 0; order < 50; order++) {
            Collections.shuffle(frames, random);
            chosen.add(SpillableBuffer.receive(spec, fetch(), frames.iterator(), resources(1 << 20))
                    .left()
                    .usualPatterns());
        }

        assertThat(chosen).hasSize(1);
    }

    @Test
    void aBucketThatFitsOnlyAsFramesIsPartitionedOnce() {
        Random random = new Random(1);
        map(Side.LEFT, 30_000, 0, 0, 0, random);
        map(Side.RIGHT, 3_000, 0, 0, 0, random);
        TaskResources resources = resources(2 << 20);
        assertThat(TaskResources.workingBytes(fetch().rows(), fetch().bytes())).isGreaterThan(2 << 20);
        Both<SpillableBuffer> held = new GracePartitioner(spec, resources)
                .receive(fetch(), frames.iterator())
                .get(0);

        assertThat(held.left().rows() + held.right().rows()).isEqualTo(33_000);
        assertThat(new RadixPartitioner(spec, resources, KeyOrder.of(1), held).partition())
                .isPresent();
        assertThat(resources.spilledBytes()).isZero();
        assertThat(join(resources(2 << 20))).isEqualTo(expected());
    }

    @Test
    void aPartThatWouldNotFitAsColumnsIsNotMade() {
        tables.left().addAll(Collections.nCopies(30_000, List.of(SHAPES.get(0).apply(1), "")));
        map(Side.LEFT, tables.left());
        TaskResources resources = resources(1 << 20);
        Both<SpillableBuffer> held = SpillableBuffer.receive(spec, fetch(), frames.iterator(), resources);

        assertThat(new RadixPartitioner(spec, resources, KeyOrder.of(1), held).partition())
                .isEmpty();
        assertThat(join(resources(1 << 20))).isEqualTo(expected());
    }

    private void map(Side side, int count, int keyShape, int idShape, double oddShare, Random random) {
        List<List<String>> rows = new ArrayList<>();
        for (int row = 0; row < count; row++) {
            int key = random.nextDouble() < oddShare ? random.nextInt(SHAPES.size()) : keyShape;
            int id = random.nextDouble() < oddShare ? random.nextInt(SHAPES.size()) : idShape;
            rows.add(Arrays.asList(
                    SHAPES.get(key).apply(random.nextInt(3000)), SHAPES.get(id).apply(random.nextInt(1 << 30))));
        }
        tables.on(side).addAll(rows);
        map(side, rows);
    }

    private void map(Side side, List<List<String>> rows) {
        BatchBuilder batch = new BatchBuilder(COLUMNS, rows.size());
        for (List<String> row : rows) {
            append(row.get(0), (BytesColumn.Builder) batch.column(0));
            append(row.get(1), (BytesColumn.Builder) batch.column(1));
        }
        Mapper.Input input = new Mapper.Input(side, List.of(batch.build()).iterator(), (keys, row) -> "");
        new Mapper(spec, new Routes(1, 1, List.of(), 3, new long[0]), mappers++, input)
                .forEachRemaining(frame -> frames.add(frame.alone()));
    }

    private static void append(String value, BytesColumn.Builder column) {
        if (value == null) {
            column.appendNull();
        } else {
            int at = column.appendValue(value.length());
            System.arraycopy(value.getBytes(ISO_8859_1), 0, column.bytes(), at, value.length());
        }
    }

    private Fetch fetch() {
        return new Fetch(
                1,
                List.of(),
                1,
                Both.of(side -> frames.stream()
                        .map(Frame::header)
                        .filter(frame -> frame.side() == side)
                        .map(Frame.Header::stats)
                        .reduce(RowStats.NONE, RowStats::plus)));
    }

    private TaskResources resources(long memoryBytes) {
        return new TaskResources(
                memoryBytes, () -> spills.resolve(UUID.randomUUID().toString()).toFile(), () -> {});
    }

    /** The filter keeps all pairs. With one, no product is left as a tile. */
    private Map<String, Integer> join(TaskResources resources) {
        Map<String, Integer> result = new HashMap<>();
        try (resources) {
            WorkUnit unit = new WorkUnit.Bucket(fetch(), WorkUnit.Budget.UNLIMITED);
            OutputBatches outputs = new TileJoin(spec, RowPairs::count, unit, resources).join(frames.iterator());
            for (OutputBatch output = outputs.next(); output != null; output = outputs.next()) {
                RowPairs pairs = (RowPairs) output;
                for (int i = 0; i < pairs.count(); i++) {
                    result.merge(row(pairs, Side.LEFT, i) + " " + row(pairs, Side.RIGHT, i), 1, Integer::sum);
                }
            }
        }
        return result;
    }

    private static List<String> row(RowPairs pairs, Side side, int pair) {
        int row = pairs.positions(side)[pair];
        return pairs.isPadding(side)
                ? List.of()
                : pairs.batch(side).columns().stream()
                        .map(BytesColumn.class::cast)
                        .map(ids -> ids.isNull(row)
                                ? null
                                : new String(ids.bytes(), ids.offsets()[row], ids.length(row), ISO_8859_1))
                        .toList();
    }

    private Map<String, Integer> expected() {
        Both<Map<String, List<List<String>>>> byKey = tables.map(rows -> {
            Map<String, List<List<String>>> groups = new HashMap<>();
            rows.forEach(row ->
                    groups.computeIfAbsent(row.get(0), any -> new ArrayList<>()).add(row));
            return groups;
        });
        Map<String, Integer> result = new HashMap<>();
        for (List<String> left : tables.left()) {
            byKey.right()
                    .getOrDefault(left.get(0), List.of(List.of()))
                    .forEach(right -> result.merge(left + " " + right, 1, Integer::sum));
        }
        tables.right().stream()
                .filter(right -> !byKey.left().containsKey(right.get(0)))
                .forEach(right -> result.merge("[] " + right, 1, Integer::sum));
        return result;
    }
}
