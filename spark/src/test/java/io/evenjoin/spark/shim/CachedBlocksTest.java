package io.evenjoin.spark.shim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.Test;

class CachedBlocksTest {
    /** Under a local master, Spark forgets them for good after a failed fetch. */
    @Test
    void findsAndDiscardsBlocksThatSparkHasForgotten() {
        try (JavaSparkContext spark = new JavaSparkContext("local[1]", "forgotten blocks")) {
            JavaRDD<UUID> cache = spark.parallelize(List.of(1, 2), 2)
                    .map(any -> UUID.randomUUID())
                    .cache();
            List<UUID> before = cache.collect();
            SparkEnv.get().blockManager().master().removeExecutor("driver");

            assertThat(CachedBlocks.holders(cache.rdd())).containsExactly(Set.of("driver"), Set.of("driver"));
            CachedBlocks.discard(cache.rdd());

            assertThat(cache.collect()).doesNotContainAnyElementsOf(before);
        }
    }
}
