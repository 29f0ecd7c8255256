package io.evenjoin.reference.verify;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.JobRunner;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.reference.verify.GroupShuffle.Part;
import io.evenjoin.storage.table.PartitionColumn;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * Runs the reference's queries in a DuckDB on every worker, for tables that are too large for one machine. Spark only
 * starts the tasks and shuffles DuckDB's files; the engine takes no part.
 *
 * <pre>
 *   a few input files --> their groups, a file per partition --> join each partition --+
 *                                                                                      +--> fingerprints add up
 *   each result file  --> the sums over its rows --------------------------------------+
 * </pre>
 *
 * Both jobs run at once, so that while the shuffle waits for a failing machine, the others read the result.
 */
public final class DistributedDuckDb {
    /** The name of the view through which a query reads its task's files. */
    static final String TASK_FILES = "task_files";

    /**
     * As many rows as fit in a task's DuckDB. Few partitions are best, since each costs every mapper a shuffle block.
     */
    private static final long ROWS_PER_PARTITION = 8_000_000;

    /** The most partitions. With more, the shuffle's blocks would cost more than DuckDB's spilling does. */
    private static final int MAX_PARTITIONS = 1600;

    /** A mapper reads this much input for each partition, since a block takes about 2 ms however small it is. */
    private static final long INPUT_BYTES_PER_BLOCK = 128 << 10;

    /** Up to this many cores, shuffle blocks are so few that each core gets a partition. */
    private static final int FEW_CORES = 64;

    private final JobRunner jobs;
    private final JavaSparkContext context;
    private final Broadcast<SerializableConfiguration> hadoop;

    public DistributedDuckDb(SparkSession spark, JobRunner jobs) {
        this.jobs = jobs;
        context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        hadoop = context.broadcast(new SerializableConfiguration(context.hadoopConfiguration()));
    }

    /** Runs a query on each file, in the files' order, and gives all the rows. */
    CompletableFuture<List<List<String>>> query(TableFiles table, String query) throws IOException {
        SerializableTable location = new SerializableTable(hadoop, table.root());
        return jobs.start(tasks(table, 0).map(files -> {
                    try (DuckDb duckDb = DuckDb.forTask()) {
                        duckDb.execute("CREATE VIEW " + TASK_FILES + " AS FROM "
                                + location.scan(files, duckDb).stored(duckDb));
                        duckDb.confine(DuckDbScan.namesOf(files.stream()));
                        return duckDb.query(query);
                    }
                }))
                .thenApply(answers -> answers.stream().flatMap(List::stream).toList());
    }

    CompletableFuture<Fingerprint> join(Both<ReferenceSide> inputs, long inputRows, GroupShuffle shuffle)
            throws IOException {
        int partitions = (int) Math.max(
                Math.min(context.defaultParallelism(), FEW_CORES),
                Math.min(inputRows / ROWS_PER_PARTITION, MAX_PARTITIONS));
        return jobs.start(parts(inputs.left(), shuffle, partitions)
                        .union(parts(inputs.right(), shuffle, partitions))
                        .partitionBy(new HashPartitioner(partitions))
                        .values()
                        .mapPartitions(parts -> {
                            try (DuckDb duckDb = DuckDb.forTask()) {
                                duckDb.execute(shuffle.setUp());
                                duckDb.confine(List.of());
                                return List.of(shuffle.reduce(duckDb, parts)).iterator();
                            }
                        }))
                .thenApply(each -> each.stream().reduce(Fingerprint.EMPTY, Fingerprint::plus));
    }

    private JavaPairRDD<Integer, Part> parts(ReferenceSide input, GroupShuffle shuffle, int partitions)
            throws IOException {
        Side side = input.side();
        TableFiles table = input.table();
        Map<String, String> types = input.types();
        SerializableTable location = new SerializableTable(hadoop, table.root());
        // The folders of all the files decide the partition columns' types.
        List<PartitionColumn> columns = table.partitionColumns();
        return tasks(table, partitions * INPUT_BYTES_PER_BLOCK).flatMapToPair(files -> {
            try (DuckDb duckDb = DuckDb.forTask()) {
                String rows = location.scan(files, duckDb).partitioned(duckDb, columns);
                duckDb.execute("CREATE VIEW " + TASK_FILES + " AS " + ReferenceSide.withTypes(duckDb, rows, types));
                duckDb.execute(shuffle.setUp());
                duckDb.confine(DuckDbScan.namesOf(files.stream()));
                return shuffle.map(duckDb, side, partitions).iterator();
            }
        });
    }

    /**
     * Gives each task files of one machine until it has {@code minBytes}, and prefers that machine. The tasks are in
     * the order of their first files.
     */
    private JavaRDD<List<FileStatus>> tasks(TableFiles table, long minBytes) throws IOException {
        Map<Path, List<String>> hosts = table.isLocal() ? Map.of() : hosts(table);
        Map<Optional<String>, Long> bytesByHost = new HashMap<>();
        List<Tuple2<List<FileStatus>, Seq<String>>> tasks = new ArrayList<>();
        Map<Optional<String>, List<FileStatus>> unfilledByHost = new HashMap<>();
        for (FileStatus file : table.files()) {
            List<String> holders = hosts.getOrDefault(file.getPath(), List.of());
            Optional<String> host = holders.stream().findFirst();
            List<FileStatus> files = unfilledByHost.computeIfAbsent(host, any -> new ArrayList<>());
            if (files.isEmpty()) {
                tasks.add(new Tuple2<>(files, seq(holders)));
            }
            files.add(file);
            if (bytesByHost.merge(host, file.getLen(), Long::sum) >= minBytes) {
                bytesByHost.remove(host);
                unfilledByHost.remove(host);
            }
        }
        return context.sc()
                .makeRDD(seq(tasks), ClassTag.<List<FileStatus>>apply(List.class))
                .toJavaRDD();
    }

    /** The hosts of each file's first HDFS block. A listing asks the name node once per thousand files. */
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

    /** A table's location, in a form that can be sent to a task. */
    private record SerializableTable(Broadcast<SerializableConfiguration> hadoop, Path root) implements Serializable {
        DuckDbScan scan(List<FileStatus> files, DuckDb duckDb) throws IOException {
            TableFiles table = new TableFiles(root.getFileSystem(hadoop.value().value()), root, files);
            return DuckDbScan.of(table, files, duckDb.scratch());
        }
    }
}
