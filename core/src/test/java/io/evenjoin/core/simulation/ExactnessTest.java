package io.evenjoin.core.simulation;

import static io.evenjoin.core.simulation.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.PackedChunk;
import io.evenjoin.core.result.PackedTile;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever the data, the sizes and the profile, the result is the one that SQL defines. */
class ExactnessTest {
    private static final int CASES_PER_TYPE = 1000;

    /** The rarest path is taken by one case in 400. If a series of cases has missed one, the next seeds are tried too. */
    private static final int MAX_SERIES = 8;

    @TempDir
    Path spills;

    @ParameterizedTest
    @EnumSource
    void everyPathGivesTheTrueResult(JoinType type) {
        Set<CodePath> paths = EnumSet.noneOf(CodePath.class);
        int series = 0;
        do {
            Seeds.check(CASES_PER_TYPE, series, random -> check(type, false, random))
                    .forEach(paths::addAll);
        } while (Seeds.runsAllCases()
                && paths.size() + pathsItLacks(type).size() < CodePath.values().length
                && ++series < MAX_SERIES);

        if (Seeds.runsAllCases()) {
            assertThat(EnumSet.complementOf(EnumSet.copyOf(paths)))
                    .as("paths never taken")
                    .isEqualTo(pathsItLacks(type));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLazyJoinGivesTheTrueResult(JoinType type) {
        List<Set<CodePath>> paths = Seeds.check(CASES_PER_TYPE, random -> check(type, true, random));

        if (type.emitsPairs() && Seeds.runsAllCases()) {
            assertThat(paths.stream().flatMap(Set::stream))
                    .contains(CodePath.DEFERRED_BY_BUCKET, CodePath.BUCKET_STOPPED, CodePath.TILE_OVER_BUDGET);
        }
    }

    @ParameterizedTest
    @EnumSource
    void routingInTwoPassesGivesTheTrueResult(JoinType type) {
        List<Boolean> twice = Seeds.check(CASES_PER_TYPE / 4, random -> {
            double[] speeds = random.doubles(pick(random, 2, 3), 0.1, 1).toArray();
            Job drawn = job(type, 4 * speeds.length, false, random);
            Tuning tuning = new Tuning(
                    4 * speeds.length,
                    drawn.tuning().taskMemoryBytes(),
                    pick(random, 1, 2, 7),
                    pick(random, 1, 4),
                    3,
                    2,
                    64,
                    false,
                    speeds.length,
                    Long.MAX_VALUE);
            return check(new Job(type, drawn.condition(), drawn.nullsEqual(), tuning, drawn.tables()), speeds, random)
                    .routedTwice();
        });

        if (Seeds.runsAllCases()) {
            assertThat(twice).filteredOn(routed -> routed).hasSizeGreaterThan(twice.size() / 2);
        }
    }

    @ParameterizedTest
    @EnumSource
    void shufflingByHostGivesTheTrueResult(JoinType type) {
        List<Boolean> kept = Seeds.check(CASES_PER_TYPE / 2, random -> {
            double[] speeds = random.doubles(pick(random, 1, 2, 3), 0.1, 1).toArray();
            int cores = speeds.length * pick(random, 1, 4);
            Job drawn = job(type, cores, random.nextInt(3) == 0, random);
            HostShuffle.Mode mode =
                    pick(random, HostShuffle.Mode.ALWAYS, HostShuffle.Mode.ALWAYS, HostShuffle.Mode.AUTO);
            Tuning tuning = drawn.tuning().with(HostShuffle.of(mode, speeds.length, cores));
            MemoryCluster cluster =
                    check(new Job(type, drawn.condition(), drawn.nullsEqual(), tuning, drawn.tables()), speeds, random);
            assertThat(cluster.routedTwice() || mode == HostShuffle.Mode.AUTO).isTrue();
            return cluster.keptDeferredRows();
        });

        if (type.emitsPairs() && Seeds.runsAllCases()) {
            assertThat(kept).filteredOn(each -> each).hasSizeGreaterThan(10);
        }
    }

    /** A key that shares its route with another must not be stored as one product with it. */
    @ParameterizedTest
    @EnumSource(names = {"INNER", "FULL", "SEMI"})
    void aPackedResultExpandsToTheTrueOne(JoinType type) {
        List<Set<Class<?>>> seen = Seeds.check(CASES_PER_TYPE, random -> checkPacked(type, random));

        if (type.emitsPairs() && Seeds.runsAllCases()) {
            assertThat(seen.stream().flatMap(Set::stream)).contains(PackedChunk.class, PackedTile.class, Tile.class);
        }
    }

    @Test
    void collidingKeysDoCollide() {
        long[] hashes = new long[2];
        List<Row> rows =
                List.of(new Row(2L, Row.colliderOf(2, 2), 0, 0, 0), new Row(3L, Row.colliderOf(3, 2), 1, 0, 0));

        Row.HASH.hash(Row.key(false), Row.batch(rows), hashes);

        assertThat(hashes[0]).isEqualTo(hashes[1]);
    }

    private Set<CodePath> check(JoinType type, boolean lazy, Random random) {
        double[] speeds = random.doubles(pick(random, 1, 2, 3, 8, 40), 0.1, 1).toArray();
        Job job = job(type, speeds.length * pick(random, 1, 1, 4), lazy, random);
        return check(job, speeds, random).paths();
    }

    private MemoryCluster check(Job job, double[] speeds, Random random) {
        LongStream.Builder rows = LongStream.builder();
        MemoryCluster cluster = new MemoryCluster(job, speeds, random, spills, output -> expand(output, rows));

        cluster.run(pick(random, job.profile(), job.profile(), Profile.EMPTY, lieAbout(job.profile(), random)));

        long[] result = rows.build().sorted().toArray();
        assertThat(Arrays.mismatch(result, job.trueResult()))
                .as("first wrong row of %s", job)
                .isEqualTo(-1);
        assertThat(cluster.rowsCounted()).isEqualTo(result.length);
        return cluster;
    }

    private Set<Class<?>> checkPacked(JoinType type, Random random) {
        double[] speeds = random.doubles(pick(random, 1, 3, 8), 0.1, 1).toArray();
        Job job = job(type, speeds.length, false, random).packed(pick(random, 0, 30, 1000));
        LongStream.Builder rows = LongStream.builder();
        Map<Long, Both<List<Integer>>> products = new HashMap<>();
        Set<Class<?>> outputs = new HashSet<>();
        MemoryCluster cluster = new MemoryCluster(job, speeds, random, spills, output -> {
            outputs.add(output.getClass());
            expand(output instanceof PackedTile packed ? packed.tile() : output, rows);
            if (output instanceof PackedChunk chunk) {
                IntStream.range(0, chunk.batch().rows())
                        .mapToObj(row -> Row.idAt(chunk.batch(), row))
                        .forEach(products.computeIfAbsent(chunk.product(), any -> Both.of(side -> new ArrayList<>()))
                                .on(chunk.side())::add);
            }
        });

        cluster.run(pick(random, job.profile(), job.profile(), Profile.EMPTY, lieAbout(job.profile(), random)));

        for (Both<List<Integer>> ids : products.values()) {
            ids.left().forEach(left -> ids.right().forEach(right -> rows.add(Job.resultRow(left, right))));
        }
        long[] result = rows.build().sorted().toArray();
        assertThat(Arrays.mismatch(result, job.trueResult()))
                .as("first wrong row of %s", job)
                .isEqualTo(-1);
        assertThat(cluster.rowsCounted()).isEqualTo(result.length);
        return outputs;
    }

    static Job job(JoinType type, int cores, boolean lazy, Random random) {
        Tuning tuning = new Tuning(
                cores,
                pick(random, 3_000, 20_000, 1 << 20),
                pick(random, 1, 2, 7, 64, 4096),
                pick(random, 1, 4, 16, 64),
                pick(random, 2, 2, 3, 64),
                pick(random, 1, 2, 16),
                Tuning.usualMaxBuckets(cores),
                lazy,
                cores,
                Long.MAX_VALUE);
        int collisions = pick(random, 1, 1, 2, 8);
        Both<Skew> skews = Skew.pair(random);
        Both<Table> tables = Both.of(side -> Table.of(
                new Table.Recipe(
                        pick(random, 0, 1, 20, 150, 150, 600, 600),
                        pick(random, 1, 2, 5, 30),
                        skews.on(side),
                        pick(random, Times.values()),
                        pick(random, Table.Order.values()),
                        collisions),
                random));
        Condition condition = random.nextInt(3) == 0 ? Condition.NONE : pick(random, Condition.usual());
        return new Job(type, condition, random.nextInt(4) == 0, tuning, tables);
    }

    /** Forgets keys, invents keys, gets every count wrong by up to a thousand times either way, and swaps the sides' band values. */
    static Profile lieAbout(Profile truth, Random random) {
        LongUnaryOperator distort = rows -> (long) ((double) (rows + 1) * Math.pow(1000, random.nextDouble(-1, 1)));
        List<KeyCount> keys = truth.keys().stream()
                .map(key -> new KeyCount(
                        random.nextInt(4) == 0 ? random.nextLong() : key.hash(),
                        distort.applyAsLong(key.leftRows()),
                        distort.applyAsLong(key.rightRows())))
                .toList();
        return new Profile(
                truth.rows().map(distort::applyAsLong),
                truth.unseenRows().map(distort::applyAsLong),
                keys,
                Both.of(side -> truth.band().on(side.other())));
    }

    static void expand(OutputBatch output, LongConsumer rows) {
        if (output instanceof RowPairs pairs) {
            for (int i = 0; i < pairs.count(); i++) {
                rows.accept(resultRow(output, pairs.leftRows()[i], pairs.rightRows()[i]));
            }
        } else if (output instanceof Tile tile) {
            for (int left = tile.left().from(); left < tile.left().to(); left++) {
                for (int right = tile.right().from(); right < tile.right().to(); right++) {
                    rows.accept(resultRow(
                            output, tile.left().positions()[left], tile.right().positions()[right]));
                }
            }
        }
    }

    private static long resultRow(OutputBatch output, int left, int right) {
        return Job.resultRow(
                left == RowPairs.PADDING ? Job.PADDING : Row.idAt(output.batch(Side.LEFT), left),
                right == RowPairs.PADDING ? Job.PADDING : Row.idAt(output.batch(Side.RIGHT), right));
    }

    private static Set<CodePath> pathsItLacks(JoinType type) {
        return switch (type) {
            case INNER -> Set.of(CodePath.PADDING_ACROSS_TILES);
            case SEMI, ANTI ->
                Set.of(CodePath.UNEXPANDED_TILE, CodePath.BUCKET_STOPPED, CodePath.TILE_OVER_BUDGET, CodePath.SHARES);
            default -> Set.of();
        };
    }
}
