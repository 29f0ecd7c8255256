package io.evenjoin.spark.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The hashes of ids are distinct if the ids are, and never if one id repeats, wherever its two rows lie. */
class IdHashesTest {
    private static final int MAPPERS = 3;
    private static final int BATCH_ROWS = 1000;

    @Test
    void oneRepeatIsFoundWhereverItIs() {
        Random random = new Random(1);
        for (int rows : new int[] {2, 999, 30_000, 1_700_000}) {
            long[] ids = random.longs(rows).toArray();
            assertThat(areDistinct(ids, rows)).isTrue();
            for (int row : new int[] {1, 1 + random.nextInt(rows - 1), rows - 1}) {
                long[] repeated = ids.clone();
                repeated[row] = ids[random.nextInt(row)];
                assertThat(areDistinct(repeated, rows))
                        .as("row %d of %d", row, rows)
                        .isFalse();
            }
        }
    }

    @Test
    void farMoreRowsThanExpectedProveNothing() {
        assertThat(areDistinct(new Random(1).longs(5000).toArray(), 10)).isFalse();
    }

    private static boolean areDistinct(long[] ids, int expectedRows) {
        IdHashes hashes = IdHashes.of(1, expectedRows, 4, 1 << 20);
        Map<Integer, List<byte[]>> shuffle = new HashMap<>();
        for (int mapper = 0; mapper < MAPPERS; mapper++) {
            int end = (mapper + 1) * ids.length / MAPPERS;
            hashes.chunks(IntStream.iterate(
                                    mapper * ids.length / MAPPERS, from -> from < end, from -> from + BATCH_ROWS)
                            .mapToObj(from -> Arrays.copyOfRange(ids, from, Math.min(end, from + BATCH_ROWS)))
                            .map(values -> new Batch(values.length, List.of(new LongColumn(values, null))))
                            .iterator())
                    .forEachRemaining(chunk -> shuffle.computeIfAbsent(chunk._1(), any -> new ArrayList<>())
                            .add(chunk._2()));
        }
        return shuffle.values().stream().allMatch(chunks -> hashes.areDistinct(chunks.iterator()));
    }
}
