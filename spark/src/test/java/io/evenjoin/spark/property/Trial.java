package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.size.Refusal;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.parquet.ParquetLayouts;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.Partitioning;
import io.evenjoin.spark.write.SizeLimit;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.packed.PackedLayout;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** One query, run through one of the entry points, and checked against DuckDB. */
record Trial(SparkSession spark, Tables tables, Query query, Map<Setting, Integer> sizes, Path out) {
    /** With sizes so small that a few hundred rows take every path. */
    static Trial of(SparkSession parent, Tables tables, JoinType type, Dice dice) {
        Map<Setting, Integer> sizes = tinySizes(dice);
        Query query = Query.of(type, tables, dice);
        return of(parent, tables, query, sizes)
                .with(
                        Setting.HOST_SHUFFLE,
                        List.of("off", "auto", "always")
                                .get(Math.floorMod(query.sql().hashCode(), 3)));
    }

    Trial with(Setting setting, String value) {
        spark.conf().set(setting.key(), value);
        return this;
    }

    static Map<Setting, Integer> tinySizes(Dice dice) {
        return Map.of(
                Setting.CORES, dice.pick(1, 2, 4),
                Setting.BATCH_ROWS, dice.pick(1, 7, 64, 4096),
                Setting.MIN_TASK_ROWS, dice.pick(4, 16, 16),
                Setting.MAX_FAN_OUT, dice.pick(2, 2, 64),
                Setting.SAMPLE_STRIDE, dice.pick(1, 4, 1000),
                Setting.TASK_MEMORY_BYTES, dice.pick(12_000, 64 << 20));
    }

    static Trial of(SparkSession parent, Tables tables, Query query, Map<Setting, Integer> sizes) {
        SparkSession spark = parent.newSession();
        spark.conf()
                .set(
                        Setting.SHUFFLE_COMPRESSION.key(),
                        List.of("none", "lz4", "zstd")
                                .get(Math.floorMod(query.sql().hashCode(), 3)));
        sizes.forEach((setting, value) -> spark.conf().set(setting.key(), (long) value));
        spark.conf().set(Setting.SEED.key(), query.sql().hashCode() | 1L);
        spark.conf().set(Setting.CLAIM_UNITS.key(), query.sql().hashCode() % 3 != 0);
        if (sizes.containsKey(Setting.SAMPLE_STRIDE)) {
            // Only with drawn sizes, since a test that chooses its own expects certain stages.
            int form = Math.floorMod((query.sql() + new TreeMap<>(sizes)).hashCode() / 3, 4);
            spark.conf()
                    .set(
                            Setting.KEYS_FIRST.key(),
                            List.of("never", "filter", "auto", "bits").get(form));
        }
        spark.conf().set(Setting.NESTED_LEAVES.key(), query.sql().hashCode() % 5 != 0);
        for (Side side : Side.values()) {
            spark.read().parquet(tables.path(side)).createOrReplaceTempView(side.of("l", "r"));
        }
        return new Trial(
                spark,
                tables,
                query,
                sizes,
                tables.folder().resolve(query.type().name()));
    }

    /** As the command line does. */
    JoinReport committed(JoinProgress progress) {
        WriteRequest request =
                new WriteRequest(out.toString(), false, tables.path(Side.LEFT), tables.path(Side.RIGHT), Map.of());
        JoinReport report = CommittedJoin.run(spark.sql(query.sql()), request, progress)
                .manifest()
                .report();
        check(filesIn(out));
        return report;
    }

    /** Commits under a limit of just the true number of rows, and is refused under one fewer. */
    void atItsLimit() {
        long rows = Reference.rows(tables, query);
        if (rows > 0) {
            assertThatThrownBy(() -> limitedTo(rows - 1), "%s", query.sql()).hasMessageContaining("RESULT_TOO_LARGE");
            assertThat(out).doesNotExist();
        }
        limitedTo(rows);
        check(filesIn(out));
    }

    /** Packed, and read back both by the documented view and by Spark. */
    JoinReport packed() {
        WriteRequest request = new WriteRequest(
                out.toString(),
                false,
                tables.path(Side.LEFT),
                tables.path(Side.RIGHT),
                Map.of(WriteRequest.PACKED, "true"));
        Manifest manifest = CommittedJoin.run(spark.sql(query.sql()), request, JoinProgress.NONE)
                .manifest();
        check(() -> Reference.check(tables, query, PackedLayout.DUCKDB_QUERY.replace("DIR", out.toString())));
        Path copy = Path.of(out + "-flat");
        spark.read().format("evenjoin").load(out.toString()).coalesce(4).write().parquet(copy.toString());
        check(filesIn(copy));
        assertThat(manifest.rows())
                .isEqualTo(spark.read().parquet(copy.toString()).count());
        return manifest.report();
    }

    /** Partitioned by a further column with this value, with the small files regrouped. Returns how many folders it has. */
    int regrouped(String value) {
        with(Setting.REGROUP_SMALL_FILES, "always");
        spark.sql(query.sql())
                .selectExpr("*", value + " AS p")
                .write()
                .partitionBy("p")
                .parquet(out.toString());

        File[] folders = out.toFile().listFiles(File::isDirectory);
        assertThat(out.toFile().list()).noneMatch(name -> name.endsWith(".parquet"));
        if (folders.length == 0) {
            assertThat(Reference.rows(tables, query)).as(query.sql()).isZero();
            return 0;
        }
        check(() -> Reference.check(
                tables, query, "FROM read_parquet('" + out + "/*/*.parquet', hive_partitioning = false)"));
        assertThat(spark.read()
                        .parquet(out.toString())
                        .where("NOT string(p) <=> nullif(string(" + value + "), '')")
                        .count())
                .as("rows in a wrong folder")
                .isZero();
        return folders.length;
    }

    /** Only the files that the successful attempts name are read. */
    JoinReport withProfile(UnaryOperator<Profile> distortion, JoinProgress progress) {
        PlannedJoin join = PlannedJoin.of(spark.sql(query.sql()));
        ResultLayout layout = ParquetLayouts.of(join.schema(), join.columns());
        String folder = out.toString();
        JoinOutcome<ArrayList<DataFile>> outcome = join.run(
                distortion.apply(join.profile()),
                (attempt, memoryBytes) -> new ResultWriter(layout, files(folder), memoryBytes),
                progress);
        check(Stream.concat(
                        Stream.of(ResultWriter.writeEmpty(layout, files(folder))),
                        outcome.taskResults().stream().flatMap(List::stream))
                .map(file -> out.resolve(file.name()))
                .toList());
        return outcome.report();
    }

    /** As rows, for another operator to take. */
    void underSql() {
        Dataset<Row> rows = spark.sql(query.sql()).coalesce(4);
        rows.write().parquet(out.toString());
        check(filesIn(out));
    }

    boolean isInOperator() {
        return spark.sql(query.sql()).queryExecution().executedPlan().toString().contains("EvenJoinAggregate ");
    }

    boolean isPlannedOnOurOperator() {
        return spark.sql(query.sql()).queryExecution().executedPlan().toString().contains("EvenJoin");
    }

    private void limitedTo(long rows) {
        SizeLimit limit = new SizeLimit(Optional.of(rows), Refusal.UNQUOTED);
        WriteRequest request = new WriteRequest(out.toString(), false, "l", "r", Map.of(), limit, Partitioning.NONE);
        CommittedJoin.run(spark.sql(query.sql()), request, JoinProgress.NONE);
    }

    private void check(List<Path> files) {
        check(() -> Reference.check(tables, query, files));
    }

    private void check(Runnable comparison) {
        try {
            comparison.run();
        } catch (AssertionError | IllegalStateException e) {
            throw new AssertionError(query.sql() + "\n" + sizes + "\n" + tables + e.getMessage(), e);
        }
    }

    private static FileSource files(String folder) {
        return () -> {
            Path file = Files.createTempFile(Files.createDirectories(Path.of(folder)), "part", ".parquet");
            return new NewFile(file.getFileName().toString(), Files.newOutputStream(file));
        };
    }

    private static List<Path> filesIn(Path folder) {
        return List.of(folder.resolve("*.parquet"));
    }
}
