package io.evenjoin.spark.sql;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;

/** Creates sessions with the extension and default settings. Their tables l and r are skewed, and count as large. */
final class TestSessions implements AutoCloseable {
    /** Options that leave a Parquet write to Spark's writer and Spark's commit. */
    static final Map<String, String> SPARKS_COMMIT = Map.of("parquet.summary.metadata.level", "COMMON_ONLY");

    private final SparkSession spark;
    private final Path folder;
    /** To infer a schema takes a job, and some tests make hundreds of sessions. */
    private final Map<String, StructType> schemas = new HashMap<>();

    TestSessions(Path folder) {
        this.folder = folder;
        spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.log.level", "OFF")
                // Many sites choose Kryo, and it cannot serialise a Java record.
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config("spark.sql.warehouse.dir", folder.resolve("warehouse").toString())
                .config("spark.sql.shuffle.partitions", "3")
                .config("spark.sql.autoBroadcastJoinThreshold", "1000")
                .config(Setting.MIN_JOIN_BYTES.key(), "500")
                .config(Setting.MIN_PAIRS.key(), "10000")
                .config(Setting.MIN_TASK_ROWS.key(), "16")
                .getOrCreate();
        write("l", "id AS a", "IF(id % 10 = 0, 0, nullif(id % 700, 3)) AS k", "id % 3 AS day", "string(id) AS text");
        write("r", "id AS b", "IF(id % 20 = 0, 0, nullif(id % 900 + 300, 303)) AS k");
    }

    SparkSession newSession() {
        SparkSession session = spark.newSession();
        schemas.forEach((table, schema) -> session.read()
                .schema(schema)
                .parquet(folder.resolve(table).toString())
                .createOrReplaceTempView(table));
        return session;
    }

    /** The rows that Spark's own joins give. */
    List<String> sparksRows(String query) {
        SparkSession session = newSession();
        session.conf().set(Setting.MODE.key(), "never");
        return sorted(session.sql(query.replaceAll("/\\*\\+.*?\\*/", "")));
    }

    static List<String> sorted(Dataset<Row> rows) {
        return rows.collectAsList().stream().map(Row::toString).sorted().toList();
    }

    static String explain(SparkSession session, String query) {
        return session.sql("EXPLAIN " + query).first().getString(0);
    }

    /** Creates an empty table with the query's columns, and returns its name. */
    static String tableFor(SparkSession session, String query) {
        String name = "t" + UUID.randomUUID().toString().replace("-", "");
        session.sql("CREATE TABLE %s (%s) USING parquet"
                .formatted(name, session.sql(query).schema().toDDL()));
        return name;
    }

    @Override
    public void close() {
        spark.stop();
    }

    private void write(String table, String... columns) {
        spark.range(0, 2000, 1, 2)
                .selectExpr(columns)
                .write()
                .parquet(folder.resolve(table).toString());
        schemas.put(
                table, spark.read().parquet(folder.resolve(table).toString()).schema());
    }
}
