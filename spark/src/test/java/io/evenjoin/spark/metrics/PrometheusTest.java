package io.evenjoin.spark.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scrapes the driver as Prometheus would, with the settings of docs/platforms.md. */
class PrometheusTest {
    private static final Pattern SAMPLE =
            Pattern.compile("metrics_nightly_driver_evenjoin_(\\w+)_(?:Count|Value)\\S* (\\S+)");

    @Test
    void showsTheLastJoinAndTheOutcomesOfCommits(@TempDir Path folder) throws IOException {
        try (SparkSession spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.log.level", "OFF")
                .config("spark.ui.enabled", true)
                .config("spark.ui.port", 0)
                .config("spark.metrics.namespace", "nightly")
                .config(
                        "spark.metrics.conf.*.sink.prometheusServlet.class",
                        "org.apache.spark.metrics.sink.PrometheusServlet")
                .config("spark.metrics.conf.*.sink.prometheusServlet.path", "/metrics/prometheus")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .config(Setting.MIN_TASK_ROWS.key(), 16)
                .getOrCreate()) {
            spark.range(4000).selectExpr("id", "if(id % 4 = 0, 0, id) k").createOrReplaceTempView("t");
            String join = " FROM t l JOIN t r USING (k)";

            spark.sql("SELECT l.id a, r.id b" + join).write().parquet(folder + "/out");
            assertThat(scrape(spark))
                    .containsAllEntriesOf(Map.of(
                            "joins_ended", 1.0,
                            "lastJoin_keysHotInBoth", 1.0,
                            "lastJoin_loadRatio", 1.0,
                            "lastJoin_rounds", 1.0,
                            "commits_committed", 1.0,
                            "commits_failed", 0.0,
                            "commits_unknown", 0.0));

            assertThatThrownBy(() -> spark.sql("SELECT if(l.id + r.id = 10, raise_error('no'), 1) q" + join)
                    .write()
                    .parquet(folder + "/wrong"));
            spark.sql("SELECT * FROM t l JOIN t r USING (id)").collectAsList();
            assertThat(scrape(spark))
                    .containsAllEntriesOf(Map.of(
                            "joins_ended", 2.0,
                            "lastJoin_keysHotInBoth", 0.0,
                            "commits_committed", 1.0,
                            "commits_failed", 1.0));
        }
    }

    private static Map<String, Double> scrape(SparkSession spark) throws IOException {
        URI page = URI.create(spark.sparkContext().uiWebUrl().get() + "/metrics/prometheus/");
        try (InputStream text = page.toURL().openStream()) {
            return SAMPLE.matcher(new String(text.readAllBytes(), UTF_8))
                    .results()
                    .collect(Collectors.toMap(sample -> sample.group(1), sample -> Double.valueOf(sample.group(2))));
        }
    }
}
