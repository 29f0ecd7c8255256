package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that is not written gets all of its table's rows. The table has two partitions of two files of two rows. */
class SparksOwnScanTest {
    private static final AtomicReference<String> SKIPPED_ONCE = new AtomicReference<>();
    private static final AtomicReference<String> EMPTY_ONCE = new AtomicReference<>();

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();

    @TempDir
    private Path table;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void writeTable() {
        spark.conf().set("fs.file.impl", FlakyDisk.class.getName());
        spark.conf().set("fs.file.impl.disable.cache", true);
        spark.range(0, 8, 1, 2)
                .selectExpr("if(id % 4 < 2, 'least', 'most') word", "id % 2 day")
                .write()
                .mode("append")
                .option("compression", "none")
                .partitionBy("day")
                .parquet(table.toString());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theBoundsOfAnUnknownWriterSkipNothing(boolean adaptive) throws IOException {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        falsifyBounds();

        assertThat(spark.read().parquet(table.toString()).where("word = 'most'").count())
                .isEqualTo(4);
    }

    @Test
    void norInTheSecondVersionOfSparksSources() throws IOException {
        spark.conf().set("spark.sql.sources.useV1SourceList", "");
        falsifyBounds();

        assertThat(spark.read().parquet(table.toString()).where("word = 'most'").count())
                .isEqualTo(4);
    }

    @Test
    void thoseOfARecentArrowStillSkipFiles() throws IOException {
        String arrow = "parquet-cpp-arrow version 21.0.0";
        rewrite(bytes ->
                bytes.replaceFirst("parquet-mr.{%d}".formatted(arrow.length() - "parquet-mr".length()), arrow));

        assertThat(spark.read()
                        .parquet(table.toString())
                        .where("raise_error(word) IS NULL AND word = 'other'")
                        .count())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"word = 'other'", "word > 'most'"})
    void anUnknownWritersBoundsSkipWhatProvesToHaveNoMatch(String filter) throws IOException {
        rewrite(bytes -> bytes.replace("parquet-mr", "any-writer"));

        assertThat(spark.read()
                        .parquet(table.toString())
                        .where("raise_error(word) IS NULL AND " + filter)
                        .count())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoThoseOfItsPages(boolean areTrue) throws IOException {
        spark.range(0, 900, 1, 1)
                .selectExpr("struct(CASE WHEN id < 300 THEN 'least' WHEN id < 600 THEN 'most' ELSE 'utter' END word) s")
                .write()
                .mode("overwrite")
                .option("compression", "none")
                .option("parquet.page.row.count.limit", 100)
                .parquet(table.toString());
        if (areTrue) {
            rewrite(bytes -> bytes.replace("parquet-mr", "any-writer"));
        } else {
            falsifyBounds();
        }
        String filter = "assert_true(length(s.word) = 4 OR %s) IS NULL AND s.word = 'most'".formatted(!areTrue);

        assertThat(spark.read().parquet(table.toString()).where(filter).count()).isEqualTo(300);
    }

    @ParameterizedTest
    @CsvSource({"true, parquet", "false, parquet", "true, ''", "false, ''"})
    void twoListingsOfOneFolderShareNoShuffle(boolean adaptive, String firstVersionSources) {
        spark.conf().set("spark.sql.sources.useV1SourceList", firstVersionSources);
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        spark.read().parquet(table.toString()).distinct().createOrReplaceTempView("earlier");
        spark.sql("SELECT 'new' word, 1 day")
                .write()
                .mode("append")
                .partitionBy("day")
                .parquet(table.toString());
        spark.read().parquet(table.toString()).distinct().createOrReplaceTempView("later");

        assertThat(spark.sql("SELECT * FROM later FULL JOIN earlier USING (word, day)")
                        .collectAsList())
                .hasSize(5);
        assertThat(spark.sql("TABLE later EXCEPT TABLE earlier").collectAsList())
                .hasToString("[[new,1]]");
    }

    @Test
    void aDanglingLinkIsAnError() throws IOException {
        Files.createSymbolicLink(table.resolve("day=1/linked.parquet"), table.resolve("unmounted/file"));

        assertThatThrownBy(() -> spark.read().parquet(table.toString()).count())
                .hasMessageContainingAll("MISSING_INPUT", "linked.parquet is a link to nothing");
        assertThat(spark.read()
                        .option("pathGlobFilter", "part-*")
                        .parquet(table.toString())
                        .count())
                .isEqualTo(8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-00001", "day=1"})
    void whatTheDiskFailedToDescribeOnceIsRead(String name) {
        SKIPPED_ONCE.set(name);

        assertThat(spark.read().parquet(table.toString()).count()).isEqualTo(8);
        assertThat(SKIPPED_ONCE).hasNullValue();
    }

    @ParameterizedTest
    @CsvSource({"'', 8", "day=1, 4"})
    void soIsAFileWhoseLengthItFailedToTellOnce(String folder, int rows) {
        EMPTY_ONCE.set("part-00001");

        assertThat(spark.read().parquet(table.resolve(folder).toString()).count())
                .isEqualTo(rows);
        assertThat(EMPTY_ONCE).hasNullValue();
    }

    @Test
    void alsoInTheCommandLinesListing() throws IOException {
        EMPTY_ONCE.set("part-00001");

        assertThat(TableFiles.list(spark.sessionState().newHadoopConf(), table.toString())
                        .files())
                .hasSize(4);
        assertThat(EMPTY_ONCE).hasNullValue();
    }

    @Test
    void alsoInAPartitionOfACatalogsTable() {
        spark.sql("CREATE TABLE days (word string, day int) USING parquet PARTITIONED BY (day) LOCATION '%s'"
                .formatted(table));
        spark.sql("MSCK REPAIR TABLE days");
        SKIPPED_ONCE.set("part-00001");

        assertThat(spark.table("days").where("day = 1").count()).isEqualTo(4);
        assertThat(SKIPPED_ONCE).hasNullValue();
    }

    /** Only the first "most" of a file is its value. The others are bounds. */
    private void falsifyBounds() throws IOException {
        rewrite(bytes ->
                bytes.replace("most", "lost").replaceFirst("lost", "most").replace("parquet-mr", "any-writer"));
    }

    private void rewrite(UnaryOperator<String> change) throws IOException {
        try (Stream<Path> all = Files.walk(table)) {
            for (Path file :
                    all.filter(path -> path.toString().endsWith(".parquet")).toList()) {
                Files.writeString(
                        file,
                        change.apply(Files.readString(file, StandardCharsets.ISO_8859_1)),
                        StandardCharsets.ISO_8859_1);
            }
        }
    }

    /** Hadoop leaves out a name whose first stat fails, and takes a file for empty if the second does. */
    public static final class FlakyDisk extends RawLocalFileSystem {
        @Override
        public FileStatus[] listStatus(org.apache.hadoop.fs.Path folder) throws IOException {
            return Stream.of(super.listStatus(folder))
                    .filter(entry -> !strikes(SKIPPED_ONCE, entry))
                    .map(entry -> strikes(EMPTY_ONCE, entry)
                            ? new FileStatus(
                                    0, false, 1, entry.getBlockSize(), entry.getModificationTime(), entry.getPath())
                            : entry)
                    .toArray(FileStatus[]::new);
        }

        private static boolean strikes(AtomicReference<String> once, FileStatus entry) {
            String name = once.get();
            return name != null && entry.getPath().getName().startsWith(name) && once.compareAndSet(name, null);
        }
    }
}
