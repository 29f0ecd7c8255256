package io.evenjoin.spark.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.parquet.ParquetLayouts;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spark reads the same types and rows from our files as from its own result. */
class ResultFilesTest {
    /** Where both results are left for {@code .ci/readers.py}, which shows them to the other readers. */
    private static final Path FOR_OTHER_READERS =
            SparkLine.BUILD_FOLDER.resolve("readers").toAbsolutePath();

    private static final List<String> COMMON_TYPES = List.of(
            "h % 2 = 0",
            "tinyint(h % 128)",
            "int(h % 2147483647)",
            "h",
            "id * 1000",
            "float(h)",
            "element_at(array(-0.0d, double('NaN'), h / 7d), int(least(3, 1 + id % 500)))",
            "CAST(h % 1000 / 7 AS DECIMAL(9, 4))",
            "CAST(h AS DECIMAL(30, 5))",
            "date_from_unix_date(int(h % 700000))",
            "timestamp_micros(h % 60000000000000000)",
            "concat('é', h % 7)",
            "hex(h)",
            "unhex(hex(h))",
            "concat('https://shop.example/a/long/prefix/that/all/have/', hex(h))",
            "slice(array(h, NULL, 1), 1, int(id % 4))",
            "named_struct('a b', h % 2 = 0, 'c', if(id % 3 = 0, NULL, array(string(h))))");

    private static final List<String> RARER_TYPES = List.of(
            "smallint(h % 32768)",
            "CAST(h % 100000000 / 7 AS DECIMAL(18, 6))",
            "CAST(timestamp_micros(h % 60000000000000000) AS TIMESTAMP_NTZ)",
            "make_ym_interval(int(h % 100), 3)",
            "make_dt_interval(int(h % 100), 1, 2, 3.4)",
            SparkLine.isAtLeast("4.1") ? "make_time(int(id % 24), 1, 2.000003)" : "h",
            SparkLine.collate("hex(h)", "UTF8_LCASE"),
            "CAST(hex(h) AS VARCHAR(20))",
            SparkLine.isAtLeast("4.0") ? "parse_json(concat('{\"a\": ', h, '}'))" : "h",
            "map(id, array(date_from_unix_date(int(h % 700000))), -1, NULL)",
            "array(named_struct('t', timestamp_micros(h % 60000000000000000), 'd', CAST(h AS DECIMAL(38, 2))))",
            SparkLine.isAtLeast("4.1") ? "NULL" : "h");

    private static SparkSession spark;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.ui.enabled", "false")
                .config("spark.sql.shuffle.partitions", "4")
                .config("spark.sql.timeType.enabled", "true")
                .config("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
                .config("spark.sql.variant.inferShreddingSchema", "false")
                // One task gets the largest key whole, so that it has row groups of its own.
                .config(Setting.MIN_TASK_ROWS.key(), "1000000")
                .getOrCreate();
        spark.sparkContext().setLogLevel("WARN");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void commonTypesInLargeTilesSmallTilesPairsAndPadding() throws IOException {
        FileUtils.deleteDirectory(FOR_OTHER_READERS.toFile());

        assertSameAsSparksResult(table("l", COMMON_TYPES, 2100), table("r", COMMON_TYPES, 270), FOR_OTHER_READERS);
    }

    @Test
    void rarerTypes(@TempDir Path folder) throws IOException {
        assertSameAsSparksResult(table("l", RARER_TYPES, 100), table("r", RARER_TYPES, 50), folder);
    }

    /** Every type that is not left to Spark's write support, in a struct, an array and a map, and in all of them. */
    @Test
    void nestedTypes(@TempDir Path folder) throws IOException {
        List<String> leaves = Stream.concat(
                        COMMON_TYPES.stream(), RARER_TYPES.stream().limit(5))
                .filter(leaf -> !leaf.matches(".*(DECIMAL.30|https|slice|1000$|é).*"))
                .toList();
        List<String> types = new ArrayList<>();
        for (String leaf : leaves) {
            String orNull = "if(h % 5 = 0, NULL, " + leaf + ")";
            types.add(
                    ("named_struct('v', %1$s, 'a', if(h %% 7 = 0, NULL, slice(array(%2$s, %1$s, %2$s), 1, int(id %% 4))),"
                                    + " 'm', if(id %% 3 = 0, map(), map(%2$s, array(if(h %% 2 = 0, NULL, named_struct('x', %1$s))))))")
                            .formatted(orNull, leaf));
        }
        types.add("map(id, if(h % 3 = 0, NULL, map('a', h, 'b', NULL)), -1, map())");
        types.add("array(array(), NULL, array(id, NULL), slice(array(h, 1), 1, int(id % 3)))");
        Dataset<Row> joined = join(table("l", types, 10), table("r", types.subList(0, 1), 10));

        assertThat(textFingerprint(writeOurs(joined, folder))).isEqualTo(textFingerprint(joined));
    }

    /** One of Spark's batches then has pages without values, and after them dictionary ids. */
    @Test
    void listsWhoseFirstValueComesLate(@TempDir Path folder) throws IOException {
        Dataset<Row> left = spark.range(0, 4000, 1, 1)
                .selectExpr(
                        "if(id = 0, 0, NULL) AS l_key",
                        "repeat(md5(string(id)), 30) AS fills_buffers",
                        "if(id < 3000, NULL, array(xxhash64(hash(id) % 7), xxhash64(hash(-id) % 7))) AS tags");
        Dataset<Row> joined = join(left, spark.range(1).selectExpr("int(id) AS r_key"));

        assertThat(fingerprint(writeOurs(joined, folder), "true")).isEqualTo(fingerprint(joined, "true"));
    }

    /** Dates before 1582 are among the values. */
    @Test
    void theSessionsCalendarSettingChangesNothing(@TempDir Path folder) throws IOException {
        List<String> dates = List.of("date_from_unix_date(int(h % 700000))", "array(timestamp_seconds(h % 6e10))");
        spark.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", "LEGACY");
        try {
            Dataset<Row> joined = join(table("l", dates, 10), table("r", dates, 10));
            assertThat(fingerprint(writeOurs(joined, folder), "true")).isEqualTo(fingerprint(joined, "true"));
        } finally {
            spark.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", "CORRECTED");
        }
    }

    private static void assertSameAsSparksResult(Dataset<Row> left, Dataset<Row> right, Path folder)
            throws IOException {
        Dataset<Row> joined = join(left, right);
        joined.write().parquet(folder.resolve("spark").toString());
        Dataset<Row> theirs = spark.read().parquet(folder.resolve("spark").toString());

        Dataset<Row> ours = writeOurs(joined, folder.resolve("evenjoin"));

        assertThat(ours.schema()).isEqualTo(theirs.schema());
        // The filter is pushed down to the statistics.
        for (String filter : List.of("true", "l_id BETWEEN 7 AND 9 OR r_id IS NULL")) {
            assertThat(fingerprint(ours, filter)).isEqualTo(fingerprint(theirs, filter));
        }
    }

    /** One key has so many rows, twenty have 60, and the rest have a few, on this side or on both. */
    private static Dataset<Row> table(String side, List<String> types, int hotRows) {
        List<String> columns = new ArrayList<>(List.of("id AS " + side + "_id", "k AS " + side + "_key"));
        for (int i = 0; i < types.size(); i++) {
            String isNull = side.equals("l") && i % 2 == 0 ? "false" : "(id + %d) %% 11 = 0".formatted(i);
            columns.add("if(%s, NULL, %s) AS %s%d".formatted(isNull, types.get(i), side, i));
        }
        String key =
                "CASE WHEN id < %1$d THEN 0 WHEN id < %1$d + 1200 THEN 1 + id %% 20 ELSE 99 + pmod(%2$s, 3000) END";
        String hash = "xxhash64(id, '" + side + "')";
        return spark.range(0, hotRows + 6000L, 1, 1)
                .selectExpr("id", hash + " AS h", key.formatted(hotRows, hash) + " AS k")
                .selectExpr(columns.toArray(String[]::new));
    }

    private static Dataset<Row> join(Dataset<Row> left, Dataset<Row> right) {
        return left.join(right, left.col("l_key").equalTo(right.col("r_key")), "full");
    }

    private static Dataset<Row> writeOurs(Dataset<Row> joined, Path folder) throws IOException {
        File directory = Files.createDirectories(folder).toFile();
        PlannedJoin join = PlannedJoin.of(joined);
        ResultLayout layout = ParquetLayouts.of(join.schema(), join.columns());
        join.run((attempt, memoryBytes) -> new ResultWriter(layout, () -> create(directory)), (stage, fraction) -> {});
        return spark.read().parquet(folder.toString());
    }

    private static NewFile create(File directory) throws IOException {
        String name = UUID.randomUUID() + ".parquet";
        return new NewFile(name, Files.newOutputStream(directory.toPath().resolve(name)));
    }

    private static Row textFingerprint(Dataset<Row> rows) {
        return fingerprint(
                rows.selectExpr(Stream.of(rows.columns())
                        .map(name -> "string(" + name + ") AS " + name)
                        .toArray(String[]::new)),
                "true");
    }

    /** Maps and variants have no hash, and -0.0 hashes as 0.0, so those are hashed as text. */
    private static Row fingerprint(Dataset<Row> rows, String filter) {
        String values = Arrays.stream(rows.schema().fields())
                .flatMap(field -> Stream.of(
                        field.name() + " IS NULL",
                        field.dataType().typeName().matches("map|variant|double")
                                ? "string(" + field.name() + ")"
                                : field.name()))
                .collect(Collectors.joining(", "));
        return rows.where(filter)
                .selectExpr("count(*)", "sum(CAST(xxhash64(" + values + ") AS DECIMAL(20)))")
                .first();
    }
}
