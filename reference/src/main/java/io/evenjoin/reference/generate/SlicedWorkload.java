package io.evenjoin.reference.generate;

import io.evenjoin.reference.JobRunner;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.store.CommitWitness;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.table.AtomicCopy;
import java.io.IOException;
import java.io.Serializable;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Generates a workload on a cluster: each task runs one slice in a DuckDB of its own. A row depends only on its number
 * and the seed, so the tables hold the same rows however they are sliced.
 */
public record SlicedWorkload(Workload workload, BigDecimal scale, long seed, Workload.Rows rows)
        implements Serializable {
    /** The most rows of a slice, whose files then fill about one HDFS block. */
    private static final long MAX_SLICE_ROWS = 4_000_000;

    /**
     * Writes both tables, and returns their folders. Each appears atomically, with the files of exactly one attempt at
     * each slice.
     */
    public List<Path> write(SparkSession spark, JobRunner jobs, String out) throws IOException {
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        FileSystem files = new Path(out).getFileSystem(context.hadoopConfiguration());
        List<Path> tables =
                Workload.TABLES.stream().map(table -> new Path(out, table)).toList();
        requireFree(files, tables);
        Path staging = new Path(out, "_generating-" + UUID.randomUUID());
        try {
            List<String> winners =
                    jobs.start(slices(context, staging.toString())).join();
            for (String table : Workload.TABLES) {
                gather(files, winners, new Path(staging, table));
            }
            requireFree(files, tables);
            for (Path table : tables) {
                rename(files, new Path(staging, table.getName()), table);
            }
            CommitWitness.leaveIn(files);
            return tables;
        } finally {
            files.delete(staging, true);
        }
    }

    private JavaRDD<String> slices(JavaSparkContext context, String staging) {
        int cores = context.defaultParallelism();
        int count = cores * Math.toIntExact(1 + Math.max(rows.left(), rows.right()) / (cores * MAX_SLICE_ROWS));
        Broadcast<SerializableConfiguration> hadoop =
                context.broadcast(new SerializableConfiguration(context.hadoopConfiguration()));
        return context.parallelize(IntStream.range(0, count).boxed().toList(), count)
                .map(index -> writeSlice(
                        workload.slice(index, count, rows), hadoop.value().value(), staging));
    }

    /** Writes a slice into a folder of the task attempt's own, and returns that folder. */
    private String writeSlice(Workload slice, Configuration hadoop, String staging) throws IOException, SQLException {
        String attempt = staging + "/" + TaskContext.get().taskAttemptId();
        try (DuckDb duckDb = DuckDb.forTask()) {
            for (var table : slice.write(duckDb, duckDb.scratch(), scale, seed)) {
                new AtomicCopy(hadoop, "file:" + table, attempt + "/" + table.getFileName()).runUnwitnessed();
            }
        }
        return attempt;
    }

    private static void gather(FileSystem files, List<String> winners, Path table) throws IOException {
        files.mkdirs(table);
        Concurrently.map(IntStream.range(0, winners.size()).boxed().toList(), index -> {
            for (FileStatus file : files.listStatus(new Path(winners.get(index), table.getName()))) {
                String name = "slice-%05d-%s".formatted(index, file.getPath().getName());
                rename(files, file.getPath(), new Path(table, name));
            }
            return index;
        });
    }

    private static void requireFree(FileSystem files, List<Path> tables) throws IOException {
        for (Path table : tables) {
            if (files.exists(table)) {
                throw Workload.alreadyExists(table);
            }
        }
    }

    private static void rename(FileSystem files, Path from, Path to) throws IOException {
        if (!files.rename(from, to)) {
            throw new IOException("Could not rename " + from + " to " + to);
        }
    }
}
