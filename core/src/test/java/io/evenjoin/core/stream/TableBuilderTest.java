package io.evenjoin.core.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An executor's tasks build one table together, within its limit, and of the rows that the first reading found. */
class TableBuilderTest {
    private static final int SPLITS = 40;
    private static final int ROWS = 100;
    private static final JoinSpec SPEC = new JoinSpec(
            JoinType.INNER,
            Both.of(side -> List.of(ColumnType.LONG, ColumnType.LONG)),
            Both.of(side -> new Key(List.of(new Key.Part(0, false)))),
            Band.NONE,
            false,
            new Tuning(4, 1 << 20, 128, 16, 2, 1),
            Packing.NONE,
            KeyHash.of(1));

    private record Task(IntFunction<Batch> splits, LongPredicate memory) implements TableBuilder.Helper {
        Task(IntFunction<Batch> splits) {
            this(splits, bytes -> true);
        }

        @Override
        public Iterator<Batch> scan(int split) {
            return List.of(splits.apply(split)).iterator();
        }

        @Override
        public boolean charge(long bytes) {
            return memory.test(bytes);
        }

        @Override
        public void stopIfKilled() {}
    }

    @Test
    void tasksShareTheWorkAndTakeOverThatOfOneThatFails() {
        List<LoadedSplit> found = found();
        TableBuilder builder = builder();
        AtomicInteger scans = new AtomicInteger();
        Task task = new Task(split -> {
            if (scans.incrementAndGet() == 7) {
                throw new IllegalStateException("lost");
            }
            return rows(split, 0);
        });

        List<CompletableFuture<SharedTable>> tasks = Stream.generate(() -> CompletableFuture.supplyAsync(
                                () -> builder.whole(found, task), work -> new Thread(work).start())
                        .exceptionally(failure -> null))
                .limit(4)
                .toList();

        List<SharedTable> tables = tasks.stream()
                .map(CompletableFuture::join)
                .filter(Objects::nonNull)
                .toList();
        assertThat(tables).hasSize(3).containsOnly(tables.get(0));
        assertThat(scans).hasValue(SPLITS + 1);
        StreamJoin join = new StreamJoin(SPEC, RowPairs::count, tables.get(0));
        IntStream.range(0, SPLITS + 1).forEach(split -> join.join(rows(split, 0), output -> {}));
        assertThat(join.pairs()).isEqualTo(SPLITS * ROWS);
    }

    @Test
    void aSplitThatHasAnotherValueWhenItIsReadAgainFailsTheJoin() {
        Task task = new Task(split -> rows(split, split == 3 ? 1 : 0));

        assertThatThrownBy(() -> builder().whole(found(), task)).hasMessageContaining("NOT_REPEATABLE");
    }

    @Test
    void loadingStopsAtTheLimit() {
        TableBuilder builder = builder();
        long limit = found().get(0).heldBytes() * 3 / 2;
        AtomicInteger scans = new AtomicInteger();
        Task task = new Task(split -> rows(scans.getAndIncrement(), 0));

        assertThat(IntStream.range(0, 4)
                        .mapToObj(split -> builder.tryToLoad(split, limit, task).isPresent()))
                .containsExactly(true, false, false, false);
        assertThat(scans).hasValue(2);
    }

    @Test
    void loadingStopsIfTheMemoryIsRefused() {
        assertThat(builder().tryToLoad(0, Long.MAX_VALUE, new Task(split -> rows(split, 0), bytes -> false)))
                .isEmpty();
    }

    @Test
    @KnownBug("K49")
    void anExecutorThatIsRefusedTheMemoryLaterHoldsNoTableEither() {
        List<LoadedSplit> found = found();
        Task refused = new Task(split -> rows(split, 0), bytes -> false);

        assertThatThrownBy(() -> builder().whole(found, refused));
    }

    private static List<LoadedSplit> found() {
        TableBuilder builder = builder();
        return IntStream.range(0, SPLITS)
                .mapToObj(each -> builder.tryToLoad(each, Long.MAX_VALUE, new Task(split -> rows(split, 0)))
                        .orElseThrow())
                .toList();
    }

    private static TableBuilder builder() {
        return new TableBuilder(
                SPEC, new StreamPlan(Side.RIGHT, 8, Long.MAX_VALUE, new Volume(16, 1e6), new long[0], 1), SPLITS);
    }

    private static Batch rows(int split, long change) {
        long[] keys =
                LongStream.range(0, ROWS).map(row -> (long) split * ROWS + row).toArray();
        long[] values = keys.clone();
        values[ROWS / 2] += change;
        return new Batch(ROWS, List.of(new LongColumn(keys, null), new LongColumn(values, null)));
    }
}
