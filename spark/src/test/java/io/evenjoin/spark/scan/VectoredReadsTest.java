package io.evenjoin.spark.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VectoredReadsTest {
    private static final int ROWS = 300;

    private final SparkSession spark = SparkSession.builder()
            .master("local[2]")
            .config("spark.ui.enabled", false)
            .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
            .config(Setting.MODE.key(), "always")
            .config(Setting.NESTED_LEAVES.key(), false)
            .getOrCreate();

    @AfterEach
    void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", ""})
    void aReadersOwnOptionIsRefused(String firstVersionSources, @TempDir Path folder) {
        String table = folder.resolve("table").toString();
        String option = "parquet.hadoop.vectored.io.enabled";
        spark.range(ROWS).write().parquet(table);
        spark.conf().set("spark.sql.sources.useV1SourceList", firstVersionSources);

        assertThatThrownBy(
                        () -> spark.read().option(option, true).parquet(table).collectAsList())
                .hasMessageContainingAll("BAD_OPTION", option);
        assertThat(spark.read().option(option, false).parquet(table).count()).isEqualTo(ROWS);
    }

    /** Spark reads the list alone, and under ignoreMissingFiles the whole table. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sparksReaderGivesAJoinTheTextOfUncompressedPages(boolean isAskedFor, @TempDir Path folder) {
        if (isAskedFor) {
            spark.sparkContext().hadoopConfiguration().setBoolean("parquet.hadoop.vectored.io.enabled", true);
            spark.conf().set("parquet.hadoop.vectored.io.enabled", true);
        }
        String table = folder.resolve("table").toString();
        spark.range(0, ROWS, 1, 1)
                .selectExpr("id", "concat('a', id) AS text", "array(concat('b', id)) AS list")
                .write()
                .option("compression", "none")
                .option("parquet.writer.version", "v2")
                .option("parquet.enable.dictionary", false)
                .parquet(table);

        for (boolean wholeTable : List.of(false, true)) {
            Path result = folder.resolve("result-" + wholeTable);
            spark.read()
                    .option("ignoreMissingFiles", wholeTable)
                    .parquet(table)
                    .join(spark.read().parquet(table).select("id"), "id")
                    .write()
                    .parquet(result.toString());

            assertThat(result.resolve("_manifest.json")).exists();
            assertThat(spark.read()
                            .parquet(result.toString())
                            .selectExpr("concat(text, list[0])")
                            .as(Encoders.STRING())
                            .collectAsList())
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, ROWS)
                            .mapToObj(id -> "a" + id + "b" + id)
                            .toList());
        }
    }
}
