package io.evenjoin.spark.scan;

import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.PlainStage;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.util.SerializableConfiguration;
import org.slf4j.LoggerFactory;

/**
 * Gets something from the footer of each of a table's files. The driver reads a few files itself. Many are read by the
 * workers, which return only what was asked for. Like Spark's own listing, that is an ordinary Spark job.
 */
public final class Footers {
    /** The driver reads this many footers from HDFS in about the time that executors take to start. */
    public static final int MAX_DRIVER_FILES = 10_000;

    /** A job's results stay far below Spark's limit on their size. */
    private static final int FILES_PER_JOB = 100_000;

    private static final int MIN_TASK_FILES = 32;
    private static final int MAX_TASK_FILES = 500;
    private static final int THREADS_PER_TASK = 8;

    public interface Reader<T> extends Serializable {
        /** Returns a value that can be serialised, and is not null. */
        T read(InputFile file, Configuration hadoop);
    }

    private Footers() {}

    public static boolean areReadByWorkers(SparkContext spark, SQLConf conf, int files) {
        String setting = Setting.FOOTERS_ON_WORKERS.choice(conf, "off", "auto", "always");
        return setting.equals("always") || (setting.equals("auto") && files > MAX_DRIVER_FILES && !spark.isLocal());
    }

    /**
     * Returns a value for each file. If a worker fails on a file, the driver reads it. So a bad file gives the same error
     * either way, and one worker's broken link to the file system fails no job. The driver also reads the rest if the
     * workers are gone or held, since this runs before a job's monitor could end the wait.
     */
    public static <T> List<T> read(
            SparkContext spark, SQLConf conf, List<InputFile> files, Configuration hadoop, Reader<T> reader) {
        if (!areReadByWorkers(spark, conf, files.size()) || hasNoWorkers(spark, conf)) {
            return onDriver(files, hadoop, reader);
        }
        Broadcast<SerializableConfiguration> shared =
                JavaSparkContext.fromSparkContext(spark).broadcast(new SerializableConfiguration(hadoop));
        List<T> values = new ArrayList<>();
        for (List<InputFile> ofJob : inGroups(files, FILES_PER_JOB)) {
            int even = ofJob.size() / Math.max(1, 2 * ExecutorState.cores(spark));
            List<List<InputFile>> tasks = inGroups(ofJob, Math.max(MIN_TASK_FILES, Math.min(MAX_TASK_FILES, even)));
            MappedRdd<InputFile, List<T>> stage = new MappedRdd<>(
                    new ListRdd<>(spark, List.of(), tasks),
                    (ofTask, context) -> List.of(inTask(ofTask, shared.value().value(), reader, context))
                            .iterator());
            Map<Integer, List<T>> read = PlainStage.collectUnlessStalled("footers", stage, conf);
            for (int task = 0; task < tasks.size(); task++) {
                values.addAll(read.getOrDefault(
                        task, Collections.nCopies(tasks.get(task).size(), null)));
            }
            if (read.size() < tasks.size()) {
                LoggerFactory.getLogger(Footers.class)
                        .warn("No worker is reading footers, so the driver reads the rest");
                break;
            }
        }
        values.addAll(Collections.nCopies(files.size() - values.size(), null));
        List<InputFile> unread = IntStream.range(0, files.size())
                .filter(index -> values.get(index) == null)
                .mapToObj(files::get)
                .toList();
        Iterator<T> late = onDriver(unread, hadoop, reader).iterator();
        values.replaceAll(value -> value == null ? late.next() : value);
        return values;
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
