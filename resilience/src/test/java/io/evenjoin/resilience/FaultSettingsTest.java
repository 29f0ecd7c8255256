package io.evenjoin.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.spark.SparkConf;
import org.junit.jupiter.api.Test;

class FaultSettingsTest {
    @Test
    void thePluginBoundsFetchesUnlessTheApplicationHasChosen() {
        SparkConf plain = new SparkConf(false);
        SparkConf chosen =
                new SparkConf(false).set("spark.network.timeout", "800s").set("spark.shuffle.io.maxRetries", "9");

        FaultSettings.addTo(plain);
        FaultSettings.addTo(chosen);

        assertThat(plain.get("spark.shuffle.io.connectionTimeout")).isEqualTo("30s");
        assertThat(plain.get("spark.shuffle.io.maxRetries")).isEqualTo("1");
        assertThat(chosen.contains("spark.shuffle.io.connectionTimeout")).isFalse();
        assertThat(chosen.get("spark.shuffle.io.maxRetries")).isEqualTo("9");
    }
}
