package io.evenjoin.spark.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

class MissingInputCheckTest {
    @Test
    void failsOnlyForTheJobWhoseInputIsMissing() throws Exception {
        JavaSparkContext spark = new JavaSparkContext(SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .getOrCreate()
                .sparkContext());
        try (spark;
                MissingInputCheck neighbours = new MissingInputCheck(spark.sc(), Duration.ZERO);
                MissingInputCheck own = new MissingInputCheck(spark.sc(), Duration.ZERO)) {
            assertThatException()
                    .isThrownBy(() -> spark.parallelize(List.of(1), 1).foreach(row -> {
                        throw new BlockMissingException("/left/1", "no copy", 0);
                    }));
            spark.sc().listenerBus().waitUntilEmpty();

            assertThat(own.check()).isPresent();
            assertThat(neighbours.check()).isEmpty();
        }
    }
}
