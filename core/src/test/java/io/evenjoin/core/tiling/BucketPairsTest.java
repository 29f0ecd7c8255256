package io.evenjoin.core.tiling;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BucketPairsTest {
    private final Random random = new Random(1);
    private final List<Both<Long>> buckets = new ArrayList<>(Collections.nCopies(2000, new Both<>(0L, 0L)));

    @Test
    void findsMostOfThePairsOfManyKeys() {
        add(100_000, 1000, 1000);

        assertThat(BucketPairs.atLeast(buckets)).isBetween(0.6e11, 1e11);
    }

    @Test
    void findsNoPairsAmongKeysWithoutPartners() {
        for (int keys = 1; keys <= 1000; keys++) {
            add(1, 200_000, 0);
            add(1, 0, 200_000);

            assertThat(BucketPairs.atLeast(buckets)).isZero();
        }
    }

    private void add(int keys, long leftRows, long rightRows) {
        for (int key = 0; key < keys; key++) {
            int bucket = random.nextInt(buckets.size());
            Both<Long> rows = buckets.get(bucket);
            buckets.set(bucket, new Both<>(rows.left() + leftRows, rows.right() + rightRows));
        }
    }
}
