package io.evenjoin.core.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GroupByHashTest {
    private static final List<ColumnType> COLUMN_TYPES = List.of(ColumnType.LONG, ColumnType.LONG);

    @Test
    void keepsItsGroupIdsAsItGrows() {
        for (KeyHash hash : List.of(KeyHash.of(1), Keys.COLLIDING)) {
            GroupByHash groupByHash = new GroupByHash(COLUMN_TYPES, hash);
            for (int rows = 1; rows < 5000; rows *= 3) {
                long[] values = LongStream.range(0, rows).toArray();
                assertThat(groupByHash.groupIds(Keys.longs(values, new long[rows])))
                        .isEqualTo(IntStream.range(0, rows).toArray());
            }
        }
    }

    /** These hashes have only eight tags, and so mistake each other's cells, but only in some sizes of the table. */
    @Test
    void keepsItsGroupIdsWhenKeysFirstCollideInALargerTable() {
        for (int seed = 0; seed < 20; seed++) {
            long[] hashes = new Random(seed)
                    .longs(20_000)
                    .map(bits -> (bits << 32) | ((bits ^ (bits >>> 61)) & 0xffffffffL))
                    .toArray();
            long[] values = LongStream.range(0, hashes.length).toArray();
            GroupByHash groupByHash = new GroupByHash(COLUMN_TYPES, KeyHash.of(1));
            Batch keys = Keys.longs(values, values);

            int[] first = groupByHash.groupIds(keys, hashes);

            assertThat(groupByHash.groupIds(keys, hashes)).isEqualTo(first);
            assertThat(groupByHash.size()).isEqualTo(values.length);
        }
    }

    /** Keys whose hash collides get their ids after the others of their batch. */
    @Test
    void tellsApartRowsThatShareAHash() {
        GroupByHash groupByHash = new GroupByHash(COLUMN_TYPES, Keys.COLLIDING);
        assertThat(groupByHash.groupIds(Keys.longs(new long[] {0, 2, 1, 0}, new long[4])))
                .containsExactly(0, 1, 2, 0);
        assertThat(groupByHash.groupIds(Keys.longs(new long[] {1, 7, 9, 2, 7}, new long[] {0, 0, 9, 0, 0})))
                .containsExactly(2, 4, 3, 1, 4);
        assertThat(((LongColumn) groupByHash.keys().column(0)).values()).startsWith(0, 2, 1, 9, 7);
    }
}
