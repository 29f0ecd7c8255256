package io.evenjoin.cli.verify;

import io.evenjoin.cli.duckdb.DuckDb;
import io.evenjoin.cli.errand.Errands;
import io.evenjoin.cli.table.TableFiles;
import io.evenjoin.cli.verify.GroupShuffle.Part;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.spark.rows.Expressions;
import java.io.IOException;
import java.io.Serializable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.SerializableConfiguration;
import scala.Tuple2;
import scala.collection.immutable.Seq;
import scala.reflect.ClassTag;

/**
 * Runs the reference's own queries in a DuckDB on every worker, for tables that one machine cannot hold or would take
 * days over. Spark only starts the tasks and carries DuckDB's files between them; the engine takes no part.
 *
 * <pre>
 *   each input file  --> its groups, one Parquet file a slice --> each slice: join --+
 *                                                                                    +--> fingerprints add up
 *   each result file --> the sums over its rows -------------------------------------+
 * </pre>
 *
 * Both lines run at once, so that whenever the shuffle waits for a failing machine, the others read the result.
 */
public final class Workers {
    /** The name under which a query finds its task's file. */
    static final String PORTION = "portion";

    /** Outside the executor's heap, on a worker that may have only 4 GiB. */
    private static final String DUCKDB_MEMORY = "1GB";

    /** As many as fit that memory, since each slice costs a block from every file. */
    private static final long ROWS_PER_SLICE = 8_000_000;

    /** Up to this many cores, blocks are so few that each core may as well have a slice. */
    private static final int FEW_CORES = 64;

    private final Errands errands;
    private final JavaSparkContext context;
    private final Broadcast<SerializableConfiguration> hadoop;

    public Workers(SparkSession spark, Errands errands) {
        this.errands = errands;
        context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        hadoop = context.broadcast(new SerializableConfiguration(context.hadoopConfiguration()));
    }

    /** The rows that a query gives for each of the files, which are started in their order. */
    CompletableFuture<List<List<String>>> query(TableFiles table, String query) throws IOException {
        Portions portions = new Portions(hadoop, table.root());
        return errands.start(files(table).map(file -> {
                    try (DuckDb duckDb = open()) {
                        duckDb.execute("CREATE VIEW " + PORTION + " AS FROM "
                                + portions.scan(file, List.of(file), duckDb).stored());
                        return duckDb.query(query);
                    }
                }))
                .thenApply(answers -> answers.stream().flatMap(List::stream).toList());
    }

    CompletableFuture<Fingerprint> join(Both<TableFiles> inputs, long inputRows, GroupShuffle shuffle)
            throws IOException {
        int slices = (int) Math.max(Math.min(context.defaultParallelism(), FEW_CORES), inputRows / ROWS_PER_SLICE);
        return errands.start(parts(Side.LEFT, inputs.left(), shuffle, slices)
                        .union(parts(Side.RIGHT, inputs.right(), shuffle, slices))
                        .partitionBy(new HashPartitioner(slices))
                        .values()
                        .mapPartitions(parts -> {
                            try (DuckDb duckDb = open()) {
                                return List.of(shuffle.joinSlice(duckDb, parts)).iterator();
                            }
                        }))
                .thenApply(each -> each.stream().reduce(Fingerprint.EMPTY, Fingerprint::plus));
    }

    private JavaPairRDD<Integer, Part> parts(Side side, TableFiles table, GroupShuffle shuffle, int slices)
            throws IOException {
        Portions portions = new Portions(hadoop, table.root());
        // The folders of all the files decide the partition columns' types.
        Broadcast<List<FileStatus>> all = context.broadcast(new ArrayList<>(table.files()));
        return files(table).flatMapToPair(file -> {
            try (DuckDb duckDb = open()) {
                duckDb.execute("CREATE VIEW " + PORTION + " AS FROM "
                        + portions.scan(file, all.value(), duckDb).partitioned(duckDb));
                return shuffle.cut(duckDb, side, slices).iterator();
            }
        });
    }

    private static DuckDb open() throws IOException, SQLException {
        DuckDb duckDb = new DuckDb(PathUtils.getTempDirectory());
        duckDb.execute("SET threads = 1");
        duckDb.limitMemory(DUCKDB_MEMORY);
        return duckDb;
    }

    /** A task for each file, by preference on a machine that holds it. */
    private JavaRDD<FileStatus> files(TableFiles table) throws IOException {
        Map<Path, List<String>> hosts = table.isLocal() ? Map.of() : hosts(table);
        List<Tuple2<FileStatus, Seq<String>>> tasks = table.files().stream()
                .map(file -> new Tuple2<>(file, Expressions.<String>seq(hosts.getOrDefault(file.getPath(), List.of()))))
                .toList();
        return context.sc()
                .makeRDD(Expressions.seq(tasks), ClassTag.<FileStatus>apply(FileStatus.class))
                .toJavaRDD();
    }

    /** Of each file's first block. A listing asks the name node once for a thousand files. */
    private static Map<Path, List<String>> hosts(TableFiles table) throws IOException {
        Map<Path, List<String>> hosts = new HashMap<>();
        for (RemoteIterator<LocatedFileStatus> files = table.fileSystem().listFiles(table.root(), true);
                files.hasNext(); ) {
            LocatedFileStatus file = files.next();
            if (file.getLen() > 0) {
                hosts.put(file.getPath(), List.of(file.getBlockLocations()[0].getHosts()));
            }
        }
        return hosts;
    }

    /** A table as a task can have it. */
    private record Portions(Broadcast<SerializableConfiguration> hadoop, Path root) implements Serializable {
        DuckDbScan scan(FileStatus file, List<FileStatus> among, DuckDb duckDb) throws IOException {
            TableFiles table = new TableFiles(root.getFileSystem(hadoop.value().value()), root, among);
            return DuckDbScan.of(table, List.of(file), duckDb.scratch());
        }
    }
}
