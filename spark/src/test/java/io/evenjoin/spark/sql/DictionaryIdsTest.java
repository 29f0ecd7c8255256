package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Joins whose text travels as dictionary ids. The left table has more files than are sampled, so some values are in no
 * dictionary. One file of the right table has no dictionary pages.
 */
class DictionaryIdsTest {
    private static final String PUBLISHER = "sha2(string(IF(id % 50 = 0, 1000 + id DIV 500, id % 97)), 512) AS site";

    private static TestSessions sessions;
    private static Path folder;

    @BeforeAll
    static void start(@TempDir Path temporary) {
        folder = temporary;
        sessions = new TestSessions(folder);
        SparkSession spark = sessions.newSession();
        spark.range(0, 6000, 1, 12)
                .selectExpr(
                        "id AS a",
                        "'k' || IF(id % 40 = 0, 0, nullif(id % 700, 3)) AS k",
                        PUBLISHER,
                        "get(array('', NULL, 'US', 'é'), int(id % 5)) AS country",
                        "binary(string(id % 3)) AS tag")
                .write()
                .parquet(folder.resolve("clicks").toString());
        for (int file = 0; file < 2; file++) {
            spark.range(file * 1500L, (file + 1) * 1500L, 1, 1)
                    .selectExpr("id AS b", "'k' || IF(id % 50 = 0, 0, id % 900 + 300) AS k", PUBLISHER + "2")
                    .write()
                    .mode("append")
                    .option("parquet.enable.dictionary", file == 0)
                    .parquet(folder.resolve("views").toString());
        }
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writesDeltaEncodingsOnlyIfAllowed(boolean allowed, @TempDir Path out) throws IOException {
        SparkSession spark = session(4096);
        spark.conf().set(Setting.DELTA_ENCODINGS.key(), allowed);
        spark.sql(withPaths("SELECT * FROM clicks FULL JOIN views USING (k)"))
                .write()
                .parquet(out.resolve("result").toString());

        StringBuilder footers = new StringBuilder();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(out.resolve("result"), "*.parquet")) {
            for (Path file : files) {
                try (ParquetFileReader reader = ParquetFileReader.open(
                        HadoopInputFile.fromPath(new org.apache.hadoop.fs.Path(file.toUri()), new Configuration()))) {
                    footers.append(reader.getFooter().getBlocks());
                }
            }
        }
        assertThat(footers.toString().contains("DELTA_")).isEqualTo(allowed);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM clicks FULL JOIN views USING (k)",
                "SELECT a, b, site, site2 FROM clicks c LEFT JOIN views v ON c.k = v.k AND site < site2",
                "SELECT a, b, upper(country) u, site || site2 AS two FROM clicks JOIN views USING (k) WHERE site2 LIKE '%3'",
                "SELECT a, b, site, again FROM (SELECT *, site AS again FROM clicks) c JOIN views v ON site = site2 AND a = b",
                "SELECT a, b, site FROM clicks c RIGHT JOIN views v ON lower(site) = site2 AND c.k = v.k",
                "SELECT * FROM clicks ANTI JOIN views USING (k)",
                // Hexadecimal ids, whose shape changes within a task, among values of other shapes.
                "SELECT * FROM (SELECT a, IF(a % 11 = 0, k, IF(a % 500 < 250, md5(k), upper(md5(k)))) h, sha1(site) s FROM clicks)"
                        + " FULL JOIN (SELECT b, IF(b % 7 = 0, k, md5(k)) h FROM views) USING (h)",
                "SELECT country, count(site2) n, max(site) m FROM clicks FULL JOIN views USING (k) GROUP BY country"
            })
    void givesSparksRows(String text, @TempDir Path out) {
        String query = withPaths(text);
        SparkSession spark = session(8);
        spark.sql(query).write().parquet(out.resolve("result").toString());

        assertThat(TestSessions.explain(spark, query)).contains("EvenJoin");
        assertThat(TestSessions.sorted(
                        spark.read().parquet(out.resolve("result").toString()).selectExpr("to_json(struct(*))")))
                .isEqualTo(sessions.sparksRows(asJson(query)));
        assertThat(TestSessions.sorted(spark.sql(asJson(query)))).isEqualTo(sessions.sparksRows(asJson(query)));
    }

    @Test
    void aPartitionColumnMayHaveIds(@TempDir Path out) {
        String query = withPaths("SELECT a, b, country, site FROM clicks JOIN views USING (k)");
        SparkSession spark = session(8);
        spark.sql(query)
                .write()
                .partitionBy("site")
                .parquet(out.resolve("result").toString());

        assertThat(TestSessions.sorted(
                        spark.read().parquet(out.resolve("result").toString())))
                .isEqualTo(sessions.sparksRows(query));
    }

    @Test
    void idsTakeLessOfTheShuffleThanTheirText(@TempDir Path out) throws IOException {
        int tooLargeForDictionaries = 64;

        assertThat(shuffledBytes(8, out.resolve("ids")))
                .isLessThan(shuffledBytes(tooLargeForDictionaries, out.resolve("text")) * 2 / 3);
    }

    private static long shuffledBytes(int batchRows, Path result) throws IOException {
        session(batchRows)
                .sql(withPaths("SELECT a, site, site2 FROM clicks FULL JOIN views ON a = b"))
                .write()
                .parquet(result.toString());
        return new ObjectMapper()
                .readTree(result.resolve("_manifest.json").toFile())
                .findValue("shuffledBytes")
                .asLong();
    }

    private static SparkSession session(int batchRows) {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set(Setting.BATCH_ROWS.key(), batchRows);
        return spark;
    }

    private static String withPaths(String query) {
        return "WITH clicks AS (SELECT * FROM parquet.`%s`), views AS (SELECT * FROM parquet.`%s`) %s"
                .formatted(folder.resolve("clicks"), folder.resolve("views"), query);
    }

    private static String asJson(String query) {
        return "SELECT to_json(struct(*)) FROM (" + query + ")";
    }
}
