package io.evenjoin.spark.write;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.PlainStage;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.StagingFolder;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.partitioned.ParkedRows;
import io.evenjoin.storage.partitioned.ParkedRows.Piece;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Writes a partitioned result in two steps, so that it does not get a small file for each task and folder. A task writes
 * files only for the folders that it has many rows for, and leaves the others as {@link ParkedRows}. The stage "regroup"
 * then writes those by folder, in {@link RegroupTask}s.
 *
 * @param minTasks a stage of fewer tasks parks only if it would otherwise make very many files
 */
record RegroupedFiles(StagingFolder staging, PartitionedFormat format, int minTasks)
        implements SinkFactory<RegroupedFiles.OfTask> {
    /** A few files in a folder are not worth a stage. */
    private static final int MIN_TASKS = 16;

    /** Unless they add up to this many more files than there are folders. */
    private static final int MIN_SPARED_FILES = 512;

    /** Rows of this size in memory make a file of a few megabytes. Parking more would cost more than their files do. */
    private static final long MIN_FILE_WEIGHT = 8 << 20;

    /** Rows of this size in memory make a file of about 128 MB. */
    private static final long TARGET_FILE_WEIGHT = 384 << 20;

    /** Fetching a piece from HDFS takes about as long as writing rows of this size. */
    private static final long MIN_PIECE_WEIGHT = 128 << 10;

    private static final double DONE_BEFORE = 0.97;

    record OfTask(List<DataFile> files, List<Piece> parked) implements Serializable {}

    /** Empty unless the result is partitioned, and tasks can read what other tasks have staged. */
    static Optional<RegroupedFiles> of(StagingSinks sinks, SQLConf conf) {
        String setting = Setting.REGROUP_SMALL_FILES.choice(conf, "off", "auto", "always");
        return !setting.equals("off")
                        && sinks.staging() instanceof StagingFolder folder
                        && sinks.format() instanceof PartitionedFormat format
                ? Optional.of(new RegroupedFiles(folder, format, setting.equals("always") ? 0 : MIN_TASKS))
                : Optional.empty();
    }

    @Override
    public OutputSink<OfTask> open(String attemptName, long memoryBytes) {
        int tasks = TaskContext.get().numPartitions();
        int minFolders = tasks >= minTasks ? 0 : tasks == 1 ? Integer.MAX_VALUE : MIN_SPARED_FILES / (tasks - 1);
        ParkedRows parked =
                new ParkedRows(staging.filesOf(FileKind.PLAIN, "parked-" + attemptName), MIN_FILE_WEIGHT, minFolders);
        StagingSinks sinks = new StagingSinks(staging, format);
        OutputSink<ArrayList<DataFile>> writer = sinks.closing(format.writer(
                sinks.files(FileKind.PLAIN, attemptName),
                StagingSinks.reserve(format.writerMemoryBytes(), memoryBytes),
                parked));
        return new OutputSink<>() {
            @Override
            public void accept(OutputBatch batch) {
                writer.accept(batch);
            }

            @Override
            public OfTask finish() {
                return new OfTask(writer.finish(), parked.pieces());
            }

            @Override
            public void close() {
                writer.close();
            }
        };
    }

    /** Writes the rows that the winning attempts have parked, and returns all the files. */
    JoinOutcome<List<DataFile>> complete(SparkSession spark, JoinOutcome<OfTask> outcome, JoinProgress progress) {
        List<List<DataFile>> files = new ArrayList<>();
        outcome.taskResults().forEach(task -> files.add(task.files()));
        List<List<List<Piece>>> tasks = tasks(
                outcome.taskResults().stream()
                        .flatMap(task -> task.parked().stream())
                        .toList(),
                ExecutorState.cores(spark.sparkContext()));
        if (!tasks.isEmpty()) {
            progress.update("regroup", DONE_BEFORE);
            files.addAll(PlainStage.collect(
                    "regroup",
                    new MappedRdd<>(
                            new ListRdd<>(spark.sparkContext(), List.of(), tasks), new RegroupTask(staging, format)),
                    spark.sessionState().conf()));
        }
        return new JoinOutcome<>(files, outcome.report());
    }

    /** Returns the files of each task, each as the pieces of one folder. */
    private static List<List<List<Piece>>> tasks(List<Piece> pieces, int cores) {
        List<List<Piece>> files = pieces.stream()
                .sorted(Comparator.comparing(Piece::folder))
                .collect(groupingBy(Piece::values, LinkedHashMap::new, toList()))
                .values()
                .stream()
                .flatMap(folder ->
                        evenRuns(folder, RegroupedFiles::weight, weight(folder) / TARGET_FILE_WEIGHT + 1).stream())
                .toList();
        return evenRuns(files, RegroupedFiles::weight, Math.max(2L * cores, weight(pieces) / TARGET_FILE_WEIGHT + 1));
    }

    /** Cuts the items into at most {@code count} runs of about equal weight. */
    private static <T> List<List<T>> evenRuns(List<T> items, ToLongFunction<T> weight, long count) {
        long each = items.stream().mapToLong(weight).sum() / count + 1;
        List<List<T>> runs = new ArrayList<>();
        long before = 0;
        long lastRun = -1;
        for (T item : items) {
            if (before / each > lastRun) {
                lastRun = before / each;
                runs.add(new ArrayList<>());
            }
            runs.get(runs.size() - 1).add(item);
            before += weight.applyAsLong(item);
        }
        return runs;
    }

    private static long weight(List<Piece> pieces) {
        return pieces.stream().mapToLong(RegroupedFiles::weight).sum();
    }

    private static long weight(Piece piece) {
        return Math.max(MIN_PIECE_WEIGHT, piece.weight());
    }
}
