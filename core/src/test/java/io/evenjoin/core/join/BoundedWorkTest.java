package io.evenjoin.core.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the loops which can run long without output are not quadratic, and stop when their task is killed. */
@Timeout(value = 60, threadMode = SEPARATE_THREAD)
class BoundedWorkTest {
    private static final int ROWS = 1_000_000;
    private static final long AMPLE = 1 << 30;
    private static final Batch ONE_KEY = JoinFixtures.rows(ROWS, row -> 0, row -> row, row -> row);

    @TempDir
    Path spills;

    private boolean killed;

    /** The long interval comes first, so every window begins with it: they add up to 5 x 10^11 rows. */
    @Test
    void oneLongIntervalDoesNotMakeAnOverlapJoinQuadratic() {
        Batch right = JoinFixtures.rows(ROWS, row -> 0, row -> row, row -> row == 0 ? ROWS : row);
        assertThat(overlaps(JoinFixtures.OVERLAP, new Both<>(ONE_KEY, right))).isEqualTo(2L * ROWS - 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skippingLosesNoOverlap(boolean strict) {
        Random random = new Random(1);
        for (int rows = 8; rows < 600; rows += 4) {
            long[] starts = random.longs(rows, 0, 100).toArray();
            long[] ends = IntStream.range(0, rows)
                    .mapToLong(row -> starts[row] + random.nextInt(-1, random.nextInt(30) == 0 ? 100 : 2))
                    .toArray();
            Batch batch = JoinFixtures.rows(rows, row -> 0, row -> starts[(int) row], row -> ends[(int) row]);
            int gap = strict ? 1 : 0;
            long expected = IntStream.range(0, rows)
                    .mapToLong(a -> IntStream.range(0, starts.length)
                            .filter(b -> starts[a] + gap <= ends[b] && starts[b] + gap <= ends[a])
                            .count())
                    .sum();
            assertThat(overlaps(JoinFixtures.overlap(strict), Both.of(side -> batch)))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "SEMI", "ANTI"})
    void aConditionThatRejectsEveryPairStopsWhenKilled(JoinType type) {
        JoinSpec spec = JoinFixtures.spec(type, Band.NONE, true);
        TaskResources resources = resources(AMPLE);
        PairFilter killing = candidates -> {
            assertThat(killed).as("called after the kill").isFalse();
            killed = true;
            return 0;
        };
        BufferJoin join = new BufferJoin(
                spec, killing, JoinFixtures.buffers(spec, Both.of(side -> ONE_KEY), resources), resources);
        assertThatThrownBy(join.pairs()::next).isInstanceOf(CancellationException.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {100_000, AMPLE})
    void partitioningAndSlicingStopWhenKilled(long memoryBytes) {
        JoinSpec spec = JoinFixtures.spec(JoinType.SEMI, Band.NONE, false);
        try (TaskResources resources = resources(memoryBytes)) {
            Both<SpillableBuffer> buffers = JoinFixtures.buffers(spec, Both.of(side -> ONE_KEY), resources);
            killed = true;
            assertStops(buffers, all -> new GracePartitioner(spec, resources).split(all, KeyOrder.of(1)));
            assertStops(buffers, all -> new RadixPartitioner(spec, resources, KeyOrder.of(1), all).partition());
            assertStops(
                    buffers,
                    all -> new BufferJoin(spec, null, all, resources).pairs().next());
            assertStops(buffers, all -> JoinFixtures.buffers(spec, Both.of(side -> ONE_KEY), resources));
        }
    }

    private static void assertStops(Both<SpillableBuffer> buffers, Consumer<Both<SpillableBuffer>> work) {
        assertThatThrownBy(() -> work.accept(buffers)).isInstanceOf(CancellationException.class);
    }

    private long overlaps(Band band, Both<Batch> rows) {
        JoinSpec spec = JoinFixtures.spec(JoinType.INNER, band, false);
        TaskResources resources = resources(AMPLE);
        return JoinFixtures.count(
                new BufferJoin(spec, RowPairs::count, JoinFixtures.buffers(spec, rows, resources), resources).pairs());
    }

    private TaskResources resources(long memoryBytes) {
        return new TaskResources(memoryBytes, () -> spills.resolve("spill").toFile(), () -> {
            if (killed) {
                throw new CancellationException();
            }
        });
    }
}
