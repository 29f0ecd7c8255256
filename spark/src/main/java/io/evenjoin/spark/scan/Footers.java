package io.evenjoin.spark.scan;

import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.LiveWorkers;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.PlainStage;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.util.SerializableConfiguration;
import org.slf4j.LoggerFactory;

/**
 * Gets something from the footer of each of a table's files. The driver reads a few files itself. Many are read by the
 * workers, which return only what was asked for. Like Spark's own listing, that is an ordinary Spark job.
 */
public final class Footers {
    /** A driver of eight cores reads this many footers from HDFS in about a second, which a stage takes too. */
    public static final int MAX_DRIVER_FILES = 2_000;

    /** A job's results stay far below Spark's limit on their size. */
    private static final int FILES_PER_JOB = 100_000;

    private static final int MIN_TASK_FILES = 32;
    private static final int MAX_TASK_FILES = 500;
    private static final int THREADS_PER_TASK = 8;

    public interface Reader<T> extends Serializable {
        /** Returns a value that can be serialised, and is not null. */
        T read(InputFile file, Configuration hadoop);
    }

    record Task(List<String> hosts, List<InputFile> files) {}

    private Footers() {}

    public static boolean areReadByWorkers(SparkContext spark, SQLConf conf, int files) {
        String setting = Setting.FOOTERS_ON_WORKERS.choice(conf, "off", "auto", "always");
        return setting.equals("always") || (setting.equals("auto") && files > MAX_DRIVER_FILES && !spark.isLocal());
    }

    /**
     * Returns a value for each file. If a worker fails on a file, the driver reads it. So a bad file gives the same error
     * either way, and one worker's broken link to the file system fails no job. The driver also reads the rest if the
     * workers are gone or held, since this runs before a job's monitor could end the wait.
     *
     * @param homes see {@link FileHomes}
     */
    public static <T> List<T> read(
            SparkContext spark,
            SQLConf conf,
            List<InputFile> files,
            Function<InputFile, String> homes,
            Broadcast<SerializableConfiguration> hadoop,
            Reader<T> reader) {
        if (!areReadByWorkers(spark, conf, files.size()) || hasNoWorkers(spark, conf)) {
            return onDriver(files, hadoop.value().value(), reader);
        }
        Map<InputFile, T> values = new HashMap<>();
        for (List<InputFile> ofJob : inGroups(files, FILES_PER_JOB)) {
            List<Task> tasks = tasks(ofJob, homes, Set.copyOf(LiveWorkers.hosts(spark)), ExecutorState.cores(spark));
            MappedRdd<InputFile, List<T>> stage = new MappedRdd<>(
                    new ListRdd<>(
                            spark,
                            List.of(),
                            tasks.stream().map(Task::files).toList(),
                            task -> tasks.get(task).hosts()),
                    (ofTask, context) -> List.of(inTask(ofTask, hadoop.value().value(), reader, context))
                            .iterator());
            Map<Integer, List<T>> read = PlainStage.collectUnlessStalled("footers", stage, conf);
            read.forEach((task, found) -> putAll(tasks.get(task).files(), found, values));
            if (read.size() < tasks.size()) {
                LoggerFactory.getLogger(Footers.class)
                        .warn("No worker is reading footers, so the driver reads the rest");
                break;
            }
        }
        List<InputFile> unread =
                files.stream().filter(file -> values.get(file) == null).toList();
        putAll(unread, onDriver(unread, hadoop.value().value(), reader), values);
        return files.stream().map(values::get).toList();
    }

    /** A task reads the files of one host, and so opens no connection to another machine. */
    static List<Task> tasks(List<InputFile> files, Function<InputFile, String> homes, Set<String> hosts, int cores) {
        int taskFiles = Math.max(MIN_TASK_FILES, Math.min(MAX_TASK_FILES, files.size() / Math.max(1, cores)));
        Map<List<String>, List<InputFile>> byHost = files.stream()
                .collect(Collectors.groupingBy(
                        file -> Stream.of(homes.apply(file))
                                .filter(hosts::contains)
                                .toList(),
                        LinkedHashMap::new,
                        Collectors.toList()));
        List<Task> tasks = new ArrayList<>();
        byHost.forEach((host, own) -> {
            long count = Math.max(1, Math.round((double) own.size() / taskFiles));
            inGroups(own, (int) ((own.size() + count - 1) / count)).forEach(part -> tasks.add(new Task(host, part)));
        });
        return tasks;
    }

    private static <T> void putAll(List<InputFile> files, List<T> found, Map<InputFile, T> values) {
        IntStream.range(0, files.size()).forEach(index -> values.put(files.get(index), found.get(index)));
    }

    public static <T> List<T> onDriver(List<InputFile> files, Configuration hadoop, Reader<T> reader) {
        return ParquetScan.inParallel(files, file -> reader.read(file, hadoop));
    }

    /** Each table would otherwise wait for them in turn, before any job could say that they are missing. */
    private static boolean hasNoWorkers(SparkContext spark, SQLConf conf) {
        return !spark.isLocal()
                && !ExecutorState.isDynamic(spark)
                && ExecutorState.activeIds(spark).isEmpty()
                && System.currentTimeMillis() - spark.startTime()
                        > Setting.TIMEOUT_SECONDS.seconds(conf).toMillis();
    }

    private static <T> List<List<T>> inGroups(List<T> items, int size) {
        return IntStream.iterate(0, from -> from < items.size(), from -> from + size)
                .<List<T>>mapToObj(from -> new ArrayList<>(items.subList(from, Math.min(items.size(), from + size))))
                .toList();
    }

    /** Has null for a file that it could not read. */
    private static <T> List<T> inTask(
            Iterator<InputFile> ofTask, Configuration hadoop, Reader<T> reader, TaskContext context) {
        List<InputFile> files = new ArrayList<>();
        ofTask.forEachRemaining(files::add);
        try {
            return Concurrently.map(files, THREADS_PER_TASK, file -> {
                TaskKill.throwIfKilled(context);
                try {
                    return reader.read(file, hadoop);
                } catch (RuntimeException failure) {
                    LoggerFactory.getLogger(Footers.class).debug("Leaving {} to the driver", file.path(), failure);
                    return null;
                }
            });
        } catch (IOException interrupted) {
            throw new UncheckedIOException(interrupted);
        }
    }
}
