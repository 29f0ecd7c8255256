package io.evenjoin.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * What the checksums of a shuffle must guarantee, whatever the format of its frames: a fetch passes if and only if every block has the
 * same values in the same rows as when its mapper first reported. Tiles know a row only by its block and position, so any difference
 * that passed would lose some rows and double others.
 */
class RerunCheckTest {
    private static final int BATCH_ROWS = 16;
    private static final int ROWS = 100;
    private static final List<ColumnType> TYPES = List.of(ColumnType.LONG, ColumnType.LONG, ColumnType.BYTES);
    private static final Routes ONE_BUCKET = new Routes(1, 1, List.of(), Routes.firstHotPartition(1), new long[0]);
    private static final JoinSpec SPEC = new JoinSpec(
            JoinType.FULL,
            Both.of(side -> TYPES),
            Both.of(side -> new Key(List.of(new Key.Part(0, false)))),
            new Band(List.of()),
            false,
            new Tuning(1, 1 << 12, BATCH_ROWS, 1, 2, 1),
            Packing.NONE,
            KeyHash.of(1));

    private record Row(long key, Long number, String text) {}

    @Test
    void theSameRowsPassInAnyOrderOfArrival() {
        assertThat(passes(List.of(rows(0), rows(1)))).isTrue();
    }

    @Test
    void anyOtherValueInAnyRowIsNoticed() {
        List<UnaryOperator<Row>> changes = List.of(
                row -> new Row(row.key() + 1, row.number(), row.text()),
                row -> new Row(row.key(), row.number() ^ 1, row.text()),
                row -> new Row(row.key(), row.number() ^ Long.MIN_VALUE, row.text()),
                row -> new Row(row.key(), null, row.text()),
                row -> new Row(row.key(), row.number(), row.text().replace('t', 'T')),
                row -> new Row(row.key(), row.number(), row.text().isEmpty() ? null : ""));
        for (int at = 0; at < ROWS; at++) {
            for (UnaryOperator<Row> change : changes) {
                int index = at;
                if (!change.apply(rows(0).get(at)).equals(rows(0).get(at))) {
                    assertNoticed(rows -> rows.set(index, change.apply(rows.get(index))));
                }
            }
        }
    }

    /** As the least value of a frame is, if the others are stored relative to it. */
    @Test
    void aChangeToAllRowsAlikeIsNoticed() {
        assertNoticed(rows -> rows.replaceAll(row -> new Row(row.key(), row.number() + 1024, row.text())));
    }

    @Test
    void rowsInAnotherOrderAreNoticed() {
        for (int distance = 1; distance < ROWS; distance++) {
            int other = distance;
            assertNoticed(rows -> Collections.swap(rows, 0, other));
            assertNoticed(rows -> Collections.rotate(rows, other));
        }
    }

    @Test
    void aMissingOrRepeatedRowIsNoticed() {
        assertNoticed(rows -> rows.remove(ROWS - 1));
        assertNoticed(rows -> rows.add(rows.get(0)));
        assertNoticed(List::clear);
    }

    @Test
    void mappersThatSwapTheirRowsAreNoticed() {
        assertThat(passes(List.of(rows(1), rows(0)))).isFalse();
    }

    private static void assertNoticed(Consumer<List<Row>> change) {
        List<Row> rerun = new ArrayList<>(rows(0));
        change.accept(rerun);
        assertThat(passes(List.of(rerun, rows(1)))).as("%s", rerun).isFalse();
    }

    /** Whether the bucket of two mappers' first runs accepts the frames of these reruns. */
    private static boolean passes(List<List<Row>> rerun) {
        ShuffleCounts counts = new ShuffleCounts(ONE_BUCKET, rerun.size());
        List<Frame> frames = new ArrayList<>();
        for (int mapper = 0; mapper < rerun.size(); mapper++) {
            counts.add("worker", map(mapper, rows(mapper), frame -> {}));
            counts.add("worker", map(mapper, rerun.get(mapper), frames::add));
        }
        Collections.reverse(frames);
        try {
            counts.buckets().whole(0).receive(frames.iterator(), frame -> {});
            return true;
        } catch (EvenJoinException failure) {
            assertThat(failure.code()).isEqualTo(ErrorCode.NOT_REPEATABLE);
            return false;
        }
    }

    private static MapReport map(int index, List<Row> rows, Consumer<Frame> frames) {
        List<Batch> batches = new ArrayList<>();
        for (int from = 0; from < rows.size(); from += BATCH_ROWS) {
            batches.add(batch(rows.subList(from, Math.min(rows.size(), from + BATCH_ROWS))));
        }
        Mapper mapper = new Mapper(
                SPEC, ONE_BUCKET, index, new Mapper.Input(Side.LEFT, batches.iterator(), (batch, row) -> ""));
        mapper.forEachRemaining(frame -> frames.accept(frame.alone()));
        return Mapper.report(index, List.of(mapper));
    }

    private static List<Row> rows(int mapper) {
        return LongStream.range(0, ROWS)
                .mapToObj(i -> new Row(i % 3, (long) mapper * ROWS + i, i % 7 == 0 ? "" : "text " + i % 5))
                .toList();
    }

    private static Batch batch(List<Row> rows) {
        BatchBuilder builder = new BatchBuilder(TYPES, rows.size());
        for (Row row : rows) {
            append((LongColumn.Builder) builder.column(0), row.key());
            append((LongColumn.Builder) builder.column(1), row.number());
            append((BytesColumn.Builder) builder.column(2), row.text());
        }
        return builder.build();
    }

    private static void append(LongColumn.Builder column, Long value) {
        if (value == null) {
            column.appendNull();
        } else {
            column.appendValue(value);
        }
    }

    private static void append(BytesColumn.Builder column, String value) {
        if (value == null) {
            column.appendNull();
        } else {
            int at = column.appendValue(value.length());
            System.arraycopy(value.getBytes(StandardCharsets.US_ASCII), 0, column.bytes(), at, value.length());
        }
    }
}
