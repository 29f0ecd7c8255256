package io.evenjoin.cli.batch;

import static io.evenjoin.cli.batch.Night.all;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.core.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch's statements read CSV, JSON and ORC through Spark. */
class StatementInputsTest {
    @TempDir
    private Path folder;

    @Test
    void aMalformedRecordFailsUnlessTheTableNamesAMode() throws Exception {
        Night night = Night.in(folder);
        Files.writeString(folder.resolve("value.csv"), "1,a\nx,b\n");
        Files.writeString(folder.resolve("ragged.csv"), "1,a\n2,Smith, Jo\n");
        Files.writeString(folder.resolve("cut.json"), "{\"k\": 1}\n{\"k\": 2");

        Run run = night.run("""
                CREATE TABLE a (k INT, v STRING) USING csv LOCATION 'DIR/value.csv';
                CREATE TEMPORARY VIEW b (k INT, v STRING) USING csv OPTIONS (path 'DIR/ragged.csv');
                CREATE TABLE c (k INT, v STRING) USING csv OPTIONS (mode 'PERMISSIVE') LOCATION 'DIR/value.csv';
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT * FROM a;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT (SELECT min(v) FROM b) v;
                INSERT OVERWRITE DIRECTORY 'DIR/3' USING parquet SELECT k FROM json.`DIR/cut.json`;
                INSERT OVERWRITE DIRECTORY 'DIR/4' USING parquet SELECT count(k) n FROM c;
                """);

        assertThat(all(run, "error")).startsWith("CORRUPT_INPUT CORRUPT_INPUT CORRUPT_INPUT");
        assertThat(run.err()).contains("value.csv", "ragged.csv", "cut.json");
        assertThat(night.rows("FROM 'DIR/4/*.parquet'")).isEqualTo("1");
    }

    /** An emoji comes after this letter in UTF-8, and before it in UTF-16. */
    @Test
    void aFilterDoesNotTrustTheBoundsOfOrc() throws Exception {
        Night night = Night.in(folder);
        night.run("""
                CREATE TABLE o USING orc AS SELECT explode(array('a', '\uFF7E', '\uD83D\uDD25')) v;
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT count(*) n FROM o WHERE v = '\uFF7E';
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("1");
    }

    @Test
    @KnownBug("batch-orders-inferred-text")
    void figuresOfAnUndeclaredCsvAreNotOrderedAsText() throws Exception {
        Night night = Night.in(folder);
        Files.writeString(folder.resolve("t.csv"), "9\n10\n");

        Run run =
                night.run("INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT max(_c0) v FROM csv.`DIR/t.csv`;");

        assertThat(run.exitCode() == 0 ? night.rows("FROM 'DIR/out/*.parquet'") : "refused")
                .isNotEqualTo("9");
    }
}
