package io.evenjoin.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

class ResiliencePluginTest {
    @Test
    void isOffOnAnotherLineOfSpark() {
        assertThat(ResiliencePlugin.fits("3.4.4")).isFalse();
        assertThat(new ResiliencePlugin().driverPlugin()).isNotNull();
    }

    /** A site names its plugins once, for every master. */
    @Test
    void doesNoHarmWithoutACluster() {
        SparkSession spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.plugins", ResiliencePlugin.class.getName())
                .getOrCreate();
        try {
            assertThat(spark.sparkContext().getConf().contains("spark.plugins")).isTrue();
            assertThat(spark.range(3).collectAsList()).hasSize(3);
        } finally {
            spark.stop();
        }
    }
}
