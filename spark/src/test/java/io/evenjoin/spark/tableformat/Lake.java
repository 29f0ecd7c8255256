package io.evenjoin.spark.tableformat;

import static org.assertj.core.api.Assertions.assertThat;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.scan.ParquetScan;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanHelper;

/**
 * A warehouse of one table format. Each of its tables has a twin, which gets the same statements from a session in which
 * evenjoin is switched off. The views l and r are skewed, and count as large.
 */
final class Lake implements AutoCloseable {
    static final String JOIN = "FROM l FULL JOIN r ON l.k = r.k";

    final Format format;
    final SparkSession ours;
    final SparkSession stock;
    private final String warehouse;
    private int results;

    Lake(Format format, String warehouse, Map<String, Object> settings) {
        this.format = format;
        this.warehouse = warehouse;
        ours = SparkSession.builder()
                .master("local[4, 2]")
                .config("spark.log.level", "OFF")
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.sql.shuffle.partitions", "2")
                .config("spark.sql.autoBroadcastJoinThreshold", "1000")
                .config("spark.sql.session.timeZone", timeZone(format))
                .config(Setting.MIN_JOIN_BYTES.key(), "500")
                .config(Setting.MIN_TASK_ROWS.key(), "16")
                .config(format.settings(warehouse))
                .config(settings)
                .getOrCreate();
        stock = newSession();
        stock.conf().set(Setting.MODE.key(), "never");
        addViews(ours);
    }

    /** Delta 3's own writer shifts a timestamp partition unless the session's zone is the JVM's. Ours does not. */
    private static String timeZone(Format format) {
        return format == Format.DELTA && !SparkLine.isAtLeast("4.0")
                ? TimeZone.getDefault().getID()
                : "America/Los_Angeles";
    }

    SparkSession newSession() {
        SparkSession session = ours.newSession();
        addViews(session);
        return session;
    }

    /** A table of one test. */
    Table table(String name) {
        return new Table(name);
    }

    @Override
    public void close() {
        ours.stop();
    }

    static List<String> sorted(Dataset<Row> rows) {
        return rows.toJSON().collectAsList().stream().sorted().toList();
    }

    private static void addViews(SparkSession session) {
        session.range(0, 1000, 1, 2)
                .selectExpr(
                        "id AS a",
                        "IF(id % 10 = 0, 0, nullif(id % 350, 3)) AS k",
                        "int(id % 3) AS day",
                        "string(id) AS text")
                .createOrReplaceTempView("l");
        session.range(0, 1000, 1, 2)
                .selectExpr("id AS b", "IF(id % 20 = 0, 0, nullif(id % 450 + 150, 153)) AS k")
                .createOrReplaceTempView("r");
    }

    /** In a statement, $t stands for the table's name and $using for its format. */
    final class Table {
        final String name;
        final String twin;
        private final String folder;

        private Table(String name) {
            this.name = "default." + name;
            this.twin = "default." + name + "_stock";
            this.folder = warehouse + (format == Format.ICEBERG ? "/default/" : "/") + name;
        }

        /** Runs a statement that has no join of ours. */
        Table prepare(String statement) {
            stock.sql(text(statement, name));
            stock.sql(text(statement, twin));
            return this;
        }

        void write(String statement) {
            write((session, table) -> session.sql(text(statement, table)));
        }

        /** Checks that our writer made the new files, that one snapshot holds them, and that the twin has the same rows. */
        void write(BiConsumer<SparkSession, String> statement) {
            boolean existed = ours.catalog().tableExists(name);
            List<String> before = existed ? files() : List.of();
            long snapshots = existed ? snapshots() : 0;
            statement.accept(ours, name);
            statement.accept(stock, twin);

            assertThat(snapshots()).isEqualTo(snapshots + 1);
            assertThat(files()).filteredOn(file -> !before.contains(file)).anyMatch(this::isOurs);
            assertSameAsTwin();
        }

        /** Checks that the plan gives the reason, and that the format's own writer then runs. */
        void fallsBack(String statement, String reason) {
            assertThat(explain(statement)).contains(reason).doesNotContain("EvenJoinWrite");
            ours.sql(text(statement, name));
            stock.sql(text(statement, twin));
            assertThat(files()).isNotEmpty().noneMatch(this::isOurs);
            assertSameAsTwin();
        }

        /** Checks which reader our join uses for this table, and that it gives the rows of the format's own. */
        void assertRead(boolean asPlainParquet, String query) {
            Dataset<Row> rows = ours.sql(text(query).replaceFirst("SELECT", "SELECT /*+ EVENJOIN(r) */"));
            assertThat(sorted(rows)).isNotEmpty().isEqualTo(sorted(stock.sql(text(query))));
            rows.collect();
            SparkPlan plan = rows.queryExecution().executedPlan();
            List<SparkPlan> leaves = asJava(new AdaptiveSparkPlanHelper() {}.collectLeaves(plan));
            assertThat(plan.toString()).contains("EvenJoin");
            assertThat(leaves.stream()
                            .anyMatch(leaf -> leaf instanceof FileSourceScanExec scan
                                    && ParquetScan.of(scan).isPresent()))
                    .as(plan.toString())
                    .isEqualTo(asPlainParquet);
        }

        /**
         * The same with all that our reader can do, and then under our write, with the keys read first and
         * Spark's reader for the nested columns.
         */
        void assertReadDirectly(boolean asPlainParquet, String query) {
            Map<Setting, String> direct = Map.of(Setting.WHOLE_CHUNKS, "always", Setting.BATCH_ROWS, "64");
            direct.forEach((setting, value) -> ours.conf().set(setting.key(), value));
            try {
                assertRead(asPlainParquet, query);
                if (asPlainParquet) {
                    ours.conf().set(Setting.KEYS_FIRST.key(), query.length() % 2 == 0 ? "bits" : "filter");
                    ours.conf().set(Setting.NESTED_LEAVES.key(), false);
                    String result = "default.read_" + results++;
                    ours.sql(text("CREATE TABLE " + result + " $using AS "
                            + query.replaceFirst("SELECT", "SELECT /*+ EVENJOIN(r) */")));
                    assertThat(sorted(stock.table(result))).isEqualTo(sorted(stock.sql(text(query))));
                    stock.sql("DROP TABLE " + result);
                }
            } finally {
                Stream.concat(direct.keySet().stream(), Stream.of(Setting.KEYS_FIRST, Setting.NESTED_LEAVES))
                        .forEach(setting -> ours.conf().unset(setting.key()));
            }
        }

        String explain(String statement) {
            return ours.sql("EXPLAIN " + text(statement, name)).first().getString(0);
        }

        void assertSameAsTwin() {
            assertSameAsTwin("SELECT * FROM $t");
            assertThat(stock.table(name).schema().toDDL())
                    .isEqualTo(stock.table(twin).schema().toDDL());
        }

        void assertSameAsTwin(String query) {
            assertThat(sorted(stock.sql(text(query, name)))).as(query).isEqualTo(sorted(stock.sql(text(query, twin))));
        }

        /** Saves the twin's rows beside the table, for .ci/table-readers.py to compare with another engine's reading. */
        void keepForOtherReaders() {
            SparkSession session = newSession();
            session.conf().set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS");
            session.table(twin).write().parquet(folder + ".expected");
        }

        List<String> files() {
            return format.files(stock, name);
        }

        long snapshots() {
            return format.snapshots(stock, name);
        }

        /** The files that a job of ours has left in the table's folder, whether the table lists them or not. */
        List<String> filesOfOurJobs() throws IOException {
            List<String> found = new ArrayList<>();
            var all = new Path(folder).getFileSystem(hadoop()).listFiles(new Path(folder), true);
            while (all.hasNext()) {
                Path file = all.next().getPath();
                if (file.getParent().getName().matches("[-0-9a-f]{36}(\\.\\w+)?")) {
                    found.add(file.getName());
                }
            }
            return found;
        }

        void assertNothingIsLeftBehind() throws IOException {
            assertThat(filesOfOurJobs())
                    .containsExactlyInAnyOrderElementsOf(files().stream()
                            .filter(this::isOurs)
                            .map(file -> new Path(file).getName())
                            .toList());
        }

        String text(String statement) {
            return text(statement, name);
        }

        private String text(String statement, String table) {
            return statement
                    .replace("$t", table)
                    .replace("$using", "USING " + format.name().toLowerCase(Locale.ROOT));
        }

        private boolean isOurs(String file) {
            try (var reader = ParquetFileReader.open(HadoopInputFile.fromPath(new Path(file), hadoop()))) {
                return reader.getFileMetaData().getCreatedBy().startsWith("evenjoin");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private Configuration hadoop() {
            return ours.sparkContext().hadoopConfiguration();
        }
    }
}
