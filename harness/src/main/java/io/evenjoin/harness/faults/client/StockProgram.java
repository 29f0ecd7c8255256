package io.evenjoin.harness.faults.client;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.harness.faults.history.Reply;
import io.evenjoin.harness.faults.history.Sink;
import io.evenjoin.harness.faults.history.SqlRequest;
import io.evenjoin.harness.faults.schedule.Sql;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.spark.SparkExecutorInfo;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * A Spark application that knows nothing of evenjoin. It executes one statement, and replies as {@code evenjoin sql}
 * would.
 */
public final class StockProgram {
    static final String NAME = "io.evenjoin.harness.faults.client.StockProgram";

    private static final String OVERWRITE_MODE = "spark.sql.sources.partitionOverwriteMode";

    private StockProgram() {}

    /** Takes the request, and the number of executors to wait for. */
    public static void main(String[] arguments) throws IOException, InterruptedException, TimeoutException {
        SqlRequest request = new ObjectMapper().readValue(arguments[0], SqlRequest.class);
        SparkSession spark = SparkSession.builder().getOrCreate();
        spark.read().parquet(request.clicks()).createOrReplaceTempView("clicks");
        spark.read().parquet(Store.IMPRESSIONS).createOrReplaceTempView("impressions");
        // The driver is listed too.
        while (spark.sparkContext().statusTracker().getExecutorInfos().length <= Integer.parseInt(arguments[1])) {
            Thread.sleep(100);
        }
        holdExecutors(spark, request.heldExecutors());
        try {
            if (request.sink().hasOldRows()) {
                declareTarget(spark, request);
            }
            request.queries().forEach(query -> execute(spark.sql(query), request));
            if (request.sink().hasOldRows() && request.settings().containsKey(StockSpark.HIVE_JARS)) {
                requireListedInCatalog(spark, request);
            }
            awaitListeners(spark);
            SqlProgram.exit(Reply.COMMITTED, Map.of("status", "finished"));
        } catch (Exception failure) { // Scala throws checked exceptions unannounced.
            failure.printStackTrace();
            awaitListeners(spark);
            SqlProgram.exit(
                    Reply.UNKNOWN,
                    Map.of("error", failure.toString().lines().findFirst().orElseThrow()));
        }
    }

    /** Returns once a job that never ends has so many executors of one core. It is SQL, as executors lack our classes. */
    private static void holdExecutors(SparkSession spark, int executors) throws InterruptedException {
        if (executors == 0) {
            return;
        }
        Dataset<Row> sleepers = spark.range(0, executors, 1, executors)
                .selectExpr("java_method('java.lang.Thread', 'sleep', %dL - id)".formatted(Long.MAX_VALUE));
        new Thread(() -> {
                    try {
                        sleepers.collectAsList();
                    } finally {
                        System.err.println("error: the job that should hold the executors has ended");
                        Runtime.getRuntime().halt(Reply.UNKNOWN);
                    }
                })
                .start();
        while (Stream.of(spark.sparkContext().statusTracker().getExecutorInfos())
                        .mapToInt(SparkExecutorInfo::numRunningTasks)
                        .sum()
                < executors) {
            Thread.sleep(100);
        }
    }

    private static void execute(Dataset<Row> rows, SqlRequest request) {
        String out = Store.RESULTS + "/" + request.out();
        switch (request.sink()) {
            case AGGREGATE, SLOW_EXPRESSION -> {
                System.out.println("answer");
                rows.collectAsList().forEach(row -> System.out.println(row.getString(0)));
            }
            case WRITE -> rows.write().parquet(out);
            case DELTA_TABLE -> rows.write().format("delta").partitionBy("slot").save(out);
            case DELTA_MERGE -> {
                rows.sparkSession().sql(Sql.UNMERGED).write().format("delta").save(out);
                rows.sparkSession().sql(Sql.MERGE.formatted(out));
            }
            case ICEBERG_TABLE, ICEBERG_APPEND -> writeToIceberg(rows, request);
            case S3_APPEND -> rows.write().mode("append").partitionBy("slot").parquet("s3a://out/" + request.out());
            case OVERWRITES -> rows.write().mode("overwrite").parquet(out);
            case PARTITIONED_OVERWRITES ->
                rows.write().mode("overwrite").partitionBy("day").parquet(out);
            case APPEND, SPARKS_APPEND -> rows.write().insertInto("target");
            case REPLACE_TABLE, REPLACE_PARTITIONS, UPDATE ->
                rows.write().mode("overwrite").insertInto("target");
            case INSERT_OVERWRITE -> replacePartition(rows, out);
            case NEW_PARTITION, INSERT_OVERWRITES -> insertOverwrite(rows, out.replace("/" + Store.PARTITION, ""));
        }
    }

    private static void writeToIceberg(Dataset<Row> rows, SqlRequest request) {
        SparkSession spark = rows.sparkSession();
        String table = "iceberg.`" + request.out() + "`";
        rows.createOrReplaceTempView("joined");
        if (request.sink() == Sink.ICEBERG_TABLE) {
            spark.sql("CREATE TABLE %s USING iceberg PARTITIONED BY (slot) AS SELECT * FROM joined".formatted(table));
        } else {
            spark.sql("CREATE TABLE IF NOT EXISTS %s (%s) USING iceberg PARTITIONED BY (slot)"
                    .formatted(table, rows.schema().asNullable().toDDL()));
            spark.sql("INSERT INTO %s SELECT * FROM joined".formatted(table));
        }
    }

    /** The plans and the event log must be out before the program halts. */
    private static void awaitListeners(SparkSession spark) throws TimeoutException {
        spark.sparkContext().listenerBus().waitUntilEmpty(TimeUnit.MINUTES.toMillis(1));
    }

    /**
     * Spark's own catalog dies with the driver, and knows no old partition. So a statement that reads them finds them
     * by listing. A table in Hive's format cannot be replaced as a whole.
     */
    private static void declareTarget(SparkSession spark, SqlRequest request) {
        boolean hive = request.settings().containsKey(StockSpark.HIVE_JARS);
        boolean whole = request.sink() == Sink.REPLACE_TABLE;
        spark.conf().set("spark.sql.hive.manageFilesourcePartitions", hive || request.sink() != Sink.UPDATE);
        spark.conf().set(OVERWRITE_MODE, whole ? "static" : "dynamic");
        if (!spark.catalog().tableExists("target")) {
            spark.sql("""
                    CREATE TABLE target (click_id BIGINT, impression_id BIGINT, cost DECIMAL(9, 2), day BIGINT)
                    %s parquet PARTITIONED BY (day) LOCATION '%s/%s'""".formatted(hive && !whole ? "STORED AS" : "USING", Store.RESULTS, request.out()));
            if (hive) {
                spark.catalog().recoverPartitions("target");
            }
        }
    }

    /** The harness reads the folder, so it must hold just what the catalog lists. */
    private static void requireListedInCatalog(SparkSession spark, SqlRequest request) {
        Set<String> listed = Set.of(spark.table("target").inputFiles());
        Set<String> stored =
                Set.of(spark.read().parquet(Store.RESULTS + "/" + request.out()).inputFiles());
        if (!listed.equals(stored)) {
            throw new IllegalStateException("The catalog has %s, and the folder %s".formatted(listed, stored));
        }
    }

    private static void insertOverwrite(Dataset<Row> rows, String table) {
        SparkSession spark = rows.sparkSession();
        spark.sql("CREATE TABLE IF NOT EXISTS target (%s, night INT) USING parquet PARTITIONED BY (night) LOCATION '%s'"
                .formatted(rows.schema().asNullable().toDDL(), table));
        rows.createOrReplaceTempView("joined");
        boolean dynamic = spark.conf().get(OVERWRITE_MODE).equalsIgnoreCase("dynamic");
        spark.sql(
                dynamic
                        ? "INSERT OVERWRITE target SELECT *, 1 FROM joined"
                        : "INSERT OVERWRITE target PARTITION (night = 1) SELECT * FROM joined");
        spark.conf().set(OVERWRITE_MODE, dynamic ? "static" : "dynamic");
    }

    /** The partition holds a row beforehand, which must be gone afterwards. */
    private static void replacePartition(Dataset<Row> rows, String folder) {
        SparkSession spark = rows.sparkSession();
        spark.sql("CREATE TABLE target (%s, day INT) USING parquet PARTITIONED BY (day) LOCATION '%s-table'"
                .formatted(rows.schema().asNullable().toDDL(), folder));
        spark.sql("ALTER TABLE target ADD PARTITION (day = 1) LOCATION '%s'".formatted(folder));
        spark.sql("INSERT INTO target PARTITION (day = 1) (click_id) VALUES (-1)");
        rows.createOrReplaceTempView("joined");
        spark.sql("INSERT OVERWRITE target PARTITION (day = 1) SELECT * FROM joined");
    }
}
