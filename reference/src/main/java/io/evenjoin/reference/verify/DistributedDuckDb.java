package io.evenjoin.reference.verify;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.JobRunner;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.reference.verify.GroupShuffle.Part;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
public final class DistributedDuckDb {
    /** The name under which a query finds its task's file. */
    static final String PORTION = "portion";

    /** As many as fit that memory, since each slice costs a block from every file. */
    private static final long ROWS_PER_SLICE = 8_000_000;

    /** Up to this many cores, blocks are so few that each core may as well have a slice. */
    private static final int FEW_CORES = 64;

    private final JobRunner jobs;
    private final JavaSparkContext context;
    private final Broadcast<SerializableConfiguration> hadoop;

    public DistributedDuckDb(SparkSession spark, JobRunner jobs) {
        this.jobs = jobs;
        context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        hadoop = context.broadcast(new SerializableConfiguration(context.hadoopConfiguration()));
    }

    /** The rows that a query gives for each of the files, which are started in their order. */
    CompletableFuture<List<List<String>>> query(TableFiles table, String query) throws IOException {
        Portions portions = new Portions(hadoop, table.root());
        return jobs.start(files(table).map(file -> {
                    try (DuckDb duckDb = DuckDb.forTask()) {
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
        return jobs.start(parts(Side.LEFT, inputs.left(), shuffle, slices)
                        .union(parts(Side.RIGHT, inputs.right(), shuffle, slices))
                        .partitionBy(new HashPartitioner(slices))
                        .values()
                        .mapPartitions(parts -> {
                            try (DuckDb duckDb = DuckDb.forTask()) {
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
            try (DuckDb duckDb = DuckDb.forTask()) {
                duckDb.execute("CREATE VIEW " + PORTION + " AS FROM "
                        + portions.scan(file, all.value(), duckDb).partitioned(duckDb));
                return shuffle.cut(duckDb, side, slices).iterator();
            }
        });
    }

    /** A task for each file, by preference on a machine that holds it. */
    private JavaRDD<FileStatus> files(TableFiles table) throws IOException {
        Map<Path, List<String>> hosts = table.isLocal() ? Map.of() : hosts(table);
        List<Tuple2<FileStatus, Seq<String>>> tasks = table.files().stream()
                .map(file -> new Tuple2<>(file, seq(hosts.getOrDefault(file.getPath(), List.of()))))
                .toList();
        return context.sc()
                .makeRDD(seq(tasks), ClassTag.<FileStatus>apply(FileStatus.class))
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

    private static <T> Seq<T> seq(List<T> list) {
        return asScala(list).toList();
    }

    /** A table as a task can have it. */
    private record Portions(Broadcast<SerializableConfiguration> hadoop, Path root) implements Serializable {
        DuckDbScan scan(FileStatus file, List<FileStatus> among, DuckDb duckDb) throws IOException {
            TableFiles table = new TableFiles(root.getFileSystem(hadoop.value().value()), root, among);
            return DuckDbScan.of(table, List.of(file), duckDb.scratch());
        }
    }
}
