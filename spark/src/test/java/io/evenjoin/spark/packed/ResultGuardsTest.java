package io.evenjoin.spark.packed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.runtime.BoxedUnit;

/** No statement destroys a result by reading it as one, and no reader leaves out what its folder has. */
class ResultGuardsTest {
    private static final int SIDE_ROWS = 1100;
    private static final int ROWS = SIDE_ROWS * SIDE_ROWS;

    private static SparkSession stock;
    private static SparkSession extended;

    @TempDir
    Path folder;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        stock = SparkSession.builder()
                .master("local[2]")
                .config("spark.log.level", "OFF")
                .config("spark.sql.warehouse.dir", warehouse.toString())
                .getOrCreate();
        extended = SparkLine.create(SparkSession.builder().withExtensions(extensions -> {
            new EvenJoinExtensions().apply(extensions);
            return BoxedUnit.UNIT;
        }));
    }

    @AfterAll
    static void stop() {
        stock.stop();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableIsNotOverwrittenFromItsOwnResult(boolean packed) {
        Path result = commit(folder.resolve("result"), packed, SIDE_ROWS);

        for (SparkSession spark : List.of(stock, extended)) {
            spark.sql("CREATE TABLE own_%s (k long, a long, b long) USING parquet LOCATION '%s'"
                    .formatted(packed, result));
            assertThatThrownBy(() -> spark.sql("INSERT OVERWRITE own_%s SELECT * FROM joined".formatted(packed)))
                    .hasMessageFindingMatch("also being read from|which it reads");
            assertThat(spark.table("joined").count()).isEqualTo(ROWS);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsItsFolderUnderAnyName(boolean packed) throws Exception {
        Path result = commit(folder.resolve("above/result"), packed, SIDE_ROWS);
        Dataset<Row> rows = extended.table("joined").where("a = 1");

        for (Path target :
                List.of(result, result.getParent(), Files.createSymbolicLink(folder.resolve("link"), result))) {
            assertThatThrownBy(() -> rows.write().mode("overwrite").parquet(target.toString()))
                    .hasMessageContaining("which it reads");
            assertThatThrownBy(() -> extended.sql(
                            "INSERT OVERWRITE DIRECTORY '%s' USING json SELECT * FROM joined".formatted(target)))
                    .hasMessageContaining("which it reads");
        }
        rows.write().mode("overwrite").parquet(result + "-copy");
        assertThat(extended.table("joined").count()).isEqualTo(ROWS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norByADataFrameWithoutTheExtension(boolean packed) {
        Path result = commit(folder.resolve("result"), packed, 3);

        assertThatThrownBy(() -> stock.table("joined").write().mode("overwrite").parquet(result.toString()))
                .hasMessageContaining("which it reads");
        assertThat(stock.table("joined").count()).isEqualTo(9);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norBySaveAsTable(boolean packed) {
        extended.sql("CREATE DATABASE of_%s LOCATION '%s'".formatted(packed, folder));
        extended.sql("CREATE TABLE of_%s.own (k long, a long, b long) USING parquet".formatted(packed));
        commit(folder.resolve("own/result"), packed, 3);

        assertThatThrownBy(
                        () -> extended.table("joined").write().mode("overwrite").saveAsTable("of_" + packed + ".own"))
                .hasMessageContaining("which it reads");
        assertThat(extended.table("joined").count()).isEqualTo(9);
    }

    @Test
    @KnownBug("U2")
    void norBySaveAsTableWithoutTheExtension() {
        Assumptions.assumeFalse(SparkLine.isAtLeast("4.1"), "There it is a command, which Spark describes first");
        stock.sql("CREATE DATABASE of_stock LOCATION '%s'".formatted(folder));
        stock.sql("CREATE TABLE of_stock.own (k long, a long, b long) USING parquet");
        Path result = commit(folder.resolve("own/result"), false, 3);

        Throwable unused = catchThrowable(
                () -> stock.table("joined").write().mode("overwrite").saveAsTable("of_stock.own"));

        assertThat(result).isNotEmptyDirectory();
    }

    @Test
    void anotherPartitionMayBeOverwrittenFromIt() {
        commit(folder.resolve("day=1"), false, 2);
        extended.sql(
                "CREATE TABLE days (k long, a long, b long, day int) USING parquet PARTITIONED BY (day) LOCATION '%s'"
                        .formatted(folder));

        extended.sql("INSERT OVERWRITE days PARTITION (day = 2) SELECT * FROM joined");

        assertThat(extended.table("days").where("day = 2").count()).isEqualTo(4);
        assertThat(extended.table("joined").count()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"OVERWRITE", "INTO"})
    void nothingIsInsertedIntoAResultOfOneFile(String mode) {
        commit(folder.resolve("result"), false, 1);
        assertThat(stock.table("joined").inputFiles()).hasSize(1);

        for (SparkSession spark : List.of(stock, extended)) {
            assertThatThrownBy(() -> spark.sql("INSERT %s joined SELECT id, id, id FROM range(5)".formatted(mode)))
                    .hasMessageContaining("Can only write data to relations with a single path");
            assertThat(spark.table("joined").count()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "false, data_0.parquet",
        "false, 000000_0",
        "false, more/part-0.parquet",
        "true, data_0.parquet",
        "true, _flat-other.packed"
    })
    void aViewNamesAnyFileThatWasAdded(boolean packed, String name) throws Exception {
        Path result = commit(folder.resolve("result"), packed, 3);
        Files.writeString(result.resolve("_notes"), "no data");
        assertThat(extended.table("joined").count()).isEqualTo(9);
        Files.createDirectories(result.resolve(name).getParent());
        Files.writeString(result.resolve(name), "rows");

        for (SparkSession spark : List.of(stock, extended)) {
            String error = Path.of(name).getName(0) + ", which its manifest does not list";
            spark.sql("REFRESH TABLE joined");
            assertThatThrownBy(() -> spark.table("joined").count()).hasStackTraceContaining(error);
            assertThatThrownBy(() -> spark.read().format("evenjoin").load(result.toString()))
                    .hasMessageContaining(error);
        }
    }

    @Test
    void aCountUnderFiltersOfSingleSidesMakesNoPairsAndFailsOnlyForOne() {
        commit(folder.resolve("result"), true, SIDE_ROWS);
        String count = "SELECT count(*) FROM joined WHERE ";
        String fallible = " AND if(b = 0, raise_error('zero'), b) > 0";

        for (String filter : List.of("a >= 100 AND b % 2 = 1", "b >= 0 AND a DIV 100 > 0 AND b % 2 = 1" + fallible)) {
            Dataset<Row> counted = extended.sql(count + filter);
            assertThat(counted.collectAsList()).hasToString("[[550000]]");
            assertThat(counted.queryExecution().executedPlan().toString()).doesNotContain("packed result");
        }
        assertThat(extended.sql(count + "a % 2 = 2" + fallible).collectAsList()).hasToString("[[0]]");
        assertThatThrownBy(() -> extended.sql(count + "a = 2" + fallible).collectAsList())
                .hasStackTraceContaining("zero");
    }

    /** Commits the product of two sides, and makes it the view "joined" of both sessions. */
    private static Path commit(Path out, boolean packed, int sideRows) {
        String join =
                "SELECT l.k, a, b FROM (SELECT id DIV 9999 k, id a FROM range(%d)) l JOIN (SELECT id DIV 9999 k, id b FROM range(%1$d)) r ON l.k = r.k";
        Map<String, String> options = packed ? Map.of(WriteRequest.PACKED, "true") : Map.of();
        CommittedJoin.run(
                stock.sql(join.formatted(sideRows)),
                new WriteRequest(out.toString(), false, "l", "r", options),
                JoinProgress.NONE);
        for (SparkSession spark : List.of(stock, extended)) {
            spark.sql("CREATE OR REPLACE TEMP VIEW joined USING evenjoin OPTIONS (path '%s')".formatted(out));
        }
        return out;
    }
}
