package io.evenjoin.cli.verify;

import io.evenjoin.cli.duckdb.DuckDb;
import io.evenjoin.cli.errand.Errands;
import io.evenjoin.cli.table.Concurrently;
import io.evenjoin.cli.table.TableFiles;
import io.evenjoin.cli.verify.GroupShuffle.Part;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.spark.rows.Expressions;
import java.io.IOException;
import java.io.Serializable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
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
        Portions portions = portions(table);
        return errands.start(files(table).map(file -> {
                    try (DuckDb duckDb = open()) {
                        duckDb.execute("CREATE VIEW " + PORTION + " AS FROM "
                                + portions.scan(file, duckDb).stored());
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
        Portions portions = portions(table);
        return files(table).flatMapToPair(file -> {
            try (DuckDb duckDb = open()) {
                duckDb.execute("CREATE VIEW " + PORTION + " AS FROM "
                        + portions.scan(file, duckDb).partitioned(duckDb));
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

    /** A task for each file's number, by preference on a machine that holds the file. */
    private JavaRDD<Integer> files(TableFiles table) throws IOException {
        List<Seq<String>> hosts = Concurrently.map(table.files(), file -> Expressions.seq(hosts(table, file)));
        List<Tuple2<Integer, Seq<String>>> tasks = IntStream.range(0, hosts.size())
                .mapToObj(file -> new Tuple2<>(file, hosts.get(file)))
                .toList();
        return context.sc()
                .makeRDD(Expressions.seq(tasks), ClassTag.<Integer>apply(Integer.class))
                .toJavaRDD();
    }

    private static List<String> hosts(TableFiles table, FileStatus file) throws IOException {
        BlockLocation[] first = table.fileSystem().getFileBlockLocations(file, 0, 1);
        return table.isLocal() || first.length == 0 ? List.of() : List.of(first[0].getHosts());
    }

    private Portions portions(TableFiles table) {
        return new Portions(hadoop, table.root(), context.broadcast(new ArrayList<>(table.files())));
    }

    /** A table as a task can have it. It knows all the files, since their folders decide the partition columns' types. */
    private record Portions(Broadcast<SerializableConfiguration> hadoop, Path root, Broadcast<List<FileStatus>> files)
            implements Serializable {
        DuckDbScan scan(int file, DuckDb duckDb) throws IOException {
            Configuration settings = hadoop.value().value();
            TableFiles table = new TableFiles(root.getFileSystem(settings), root, files.value());
            return DuckDbScan.of(table, List.of(table.files().get(file)), duckDb.scratch());
        }
    }
}
