package io.evenjoin.cli.verify;

import io.evenjoin.cli.duckdb.DuckDb;
import io.evenjoin.cli.table.TableFiles;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.spark.watch.Watchdog;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.SerializableConfiguration;
import scala.Tuple2;

/**
 * Runs the reference's own queries in a DuckDB on every worker, for tables that one machine cannot hold or would take
 * days over. Spark only starts the tasks and carries DuckDB's files between them; the engine takes no part.
 *
 * <pre>
 *   each input file  --> its groups, one Parquet file a slice --> each slice: join --+
 *                                                                                    +--> fingerprints add up
 *   each result file --> the sums over its rows -------------------------------------+
 * </pre>
 */
public final class Workers {
    /** The name under which a query finds its task's file. */
    static final String PORTION = "portion";

    /** Outside the executor's heap, on a worker that may have only 4 GiB. */
    private static final String DUCKDB_MEMORY = "1GB";

    private static final long ROWS_PER_SLICE = 4_000_000;

    private final SparkSession spark;
    private final JavaSparkContext context;
    private final Broadcast<SerializableConfiguration> hadoop;

    /**
     * One side's groups.
     *
     * @param query reads {@link #PORTION}
     * @param types of the query's columns
     * @param hash of a group's key
     */
    record Groups(TableFiles table, String query, Map<String, String> types, String hash) {}

    /** Some of a side's groups, as a Parquet file. */
    private record Part(Side side, byte[] file) implements Serializable {}

    public Workers(SparkSession spark) {
        this.spark = spark;
        context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        hadoop = context.broadcast(new SerializableConfiguration(context.hadoopConfiguration()));
    }

    /** Adds up a query's three sums over all the files. */
    Fingerprint sum(TableFiles table, String query) {
        Portions portions = portions(table);
        return total(files(table).map(file -> {
            try (DuckDb duckDb = open()) {
                duckDb.execute("CREATE VIEW " + PORTION + " AS FROM "
                        + portions.scan(file, duckDb).stored());
                return Fingerprint.of(duckDb.query(query));
            }
        }));
    }

    /** @param setUp statements that the join's condition needs */
    Fingerprint join(Both<Groups> groups, long inputRows, String setUp, GroupJoin join) {
        int slices = (int) Math.max(context.defaultParallelism(), inputRows / ROWS_PER_SLICE);
        Both<String> columns = groups.map(each -> casts(each.types(), "HUGEINT"));
        return total(parts(Side.LEFT, groups.left(), slices)
                .union(parts(Side.RIGHT, groups.right(), slices))
                .partitionBy(new HashPartitioner(slices))
                .values()
                .mapPartitions(
                        parts -> List.of(joinSlice(parts, columns, setUp, join)).iterator()));
    }

    private JavaPairRDD<Integer, Part> parts(Side side, Groups groups, int slices) {
        Portions portions = portions(groups.table());
        // Parquet has no 128-bit integers, and DuckDB would write them as doubles.
        String sorted = "CREATE TABLE groups AS SELECT %s, %s %% %d AS \"#slice\" FROM (%s) ORDER BY \"#slice\""
                .formatted(casts(groups.types(), "DECIMAL(38, 0)"), groups.hash(), slices, groups.query());
        return files(groups.table()).flatMapToPair(file -> {
            try (DuckDb duckDb = open()) {
                duckDb.execute("CREATE VIEW " + PORTION + " AS FROM "
                        + portions.scan(file, duckDb).partitioned(duckDb));
                duckDb.execute(sorted);
                Path part = duckDb.scratch().resolve("part.parquet");
                List<Tuple2<Integer, Part>> parts = new ArrayList<>();
                for (int slice = 0; slice < slices; slice++) {
                    duckDb.execute("COPY (FROM groups WHERE \"#slice\" = %d) TO %s"
                            .formatted(slice, DuckDb.literal(part.toString())));
                    parts.add(new Tuple2<>(slice, new Part(side, Files.readAllBytes(part))));
                }
                return parts.iterator();
            }
        });
    }

    private static Fingerprint joinSlice(Iterator<Part> parts, Both<String> columns, String setUp, GroupJoin join)
            throws IOException, SQLException {
        try (DuckDb duckDb = open()) {
            for (int number = 0; parts.hasNext(); number++) {
                Part part = parts.next();
                Files.write(duckDb.scratch().resolve(part.side() + "-" + number + ".parquet"), part.file());
            }
            Both<String> groups = Both.of(side -> "SELECT %s FROM read_parquet(%s)"
                    .formatted(columns.on(side), DuckDb.literal(duckDb.scratch() + "/" + side + "-*.parquet")));
            duckDb.execute(setUp);
            return join.fingerprint(duckDb, groups.left(), groups.right());
        }
    }

    private static String casts(Map<String, String> types, String forHugeInteger) {
        return types.entrySet().stream()
                .map(column -> "CAST(%1$s AS %2$s) AS %1$s"
                        .formatted(
                                DuckDb.identifier(column.getKey()),
                                column.getValue().equals("HUGEINT") ? forHugeInteger : column.getValue()))
                .collect(Collectors.joining(", "));
    }

    private static DuckDb open() throws IOException, SQLException {
        DuckDb duckDb = new DuckDb(PathUtils.getTempDirectory());
        duckDb.execute("SET threads = 1");
        duckDb.limitMemory(DUCKDB_MEMORY);
        return duckDb;
    }

    private JavaRDD<Integer> files(TableFiles table) {
        int count = table.files().size();
        return context.parallelize(IntStream.range(0, count).boxed().toList(), count);
    }

    private Portions portions(TableFiles table) {
        return new Portions(hadoop, table.root(), context.broadcast(new ArrayList<>(table.files())));
    }

    private Fingerprint total(JavaRDD<Fingerprint> parts) {
        return Watchdog.watchReading(spark, parts::collect).stream().reduce(Fingerprint.EMPTY, Fingerprint::plus);
    }

    /** A table as a task can have it. It knows all the files, since their folders decide the partition columns' types. */
    private record Portions(
            Broadcast<SerializableConfiguration> hadoop,
            org.apache.hadoop.fs.Path root,
            Broadcast<List<FileStatus>> files)
            implements Serializable {
        DuckDbScan scan(int file, DuckDb duckDb) throws IOException {
            Configuration settings = hadoop.value().value();
            TableFiles table = new TableFiles(root.getFileSystem(settings), root, files.value());
            return DuckDbScan.of(table, List.of(table.files().get(file)), duckDb.scratch());
        }
    }
}
