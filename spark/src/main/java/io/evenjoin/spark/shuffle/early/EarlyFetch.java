package io.evenjoin.spark.shuffle.early;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.Homes;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.Task;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.MapOutputFile;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.stage.TaskReports;
import java.io.IOException;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.internal.SQLConf;
import org.slf4j.LoggerFactory;

/** The early fetching of one shuffle's buckets. The driver owns it, and tasks get copies. */
public final class EarlyFetch implements Serializable, AutoCloseable {
    /** Fetches nothing. */
    public static final EarlyFetch NONE = new EarlyFetch();

    /**
     * An internal switch. It took 7% off a job on 128 machines. It is off because it gained nothing on 16, and takes a
     * second copy on disk. Turn it on where "join 1" waits for the shuffle. See journal/early-fetching.md.
     */
    public static final String SWITCH = "spark.internal.evenjoin.earlyFetch";

    private static final long serialVersionUID = 1;

    private final String id = UUID.randomUUID().toString();
    private final Homes homes;
    private final int round;
    private final int mappers;
    private final TaskReports<MapOutput> reports;

    /** On the driver only. */
    private final transient OutputLog log;

    private int shuffle;

    private EarlyFetch() {
        homes = Homes.NONE;
        round = -1;
        mappers = 0;
        log = null;
        reports = null;
    }

    private EarlyFetch(SparkContext spark, Routes routes, int mappers, int workers) {
        this.mappers = mappers;
        homes = new Homes(routes.buckets(), workers);
        round = routes.round();
        log = OutputLog.open(spark, id, homes);
        reports = TaskReports.to(spark, log::add);
    }

    /**
     * For a shuffle whose buckets will be claimed. It is {@link #NONE} where the blocks cannot be fetched so, and under a
     * quota of local disk, which the free space does not show.
     */
    public static EarlyFetch of(SparkContext spark, Routes routes, int mappers, int workers) {
        boolean isPossible = routes.round() > 0
                && routes.buckets() > 0
                && Setting.LOCAL_DISK_BYTES.number(SQLConf.get()) <= 0
                && !MapStage.isShuffleRemote()
                && !spark.getConf().getBoolean("spark.shuffle.useOldFetchProtocol", false);
        return isPossible && Boolean.parseBoolean(SQLConf.get().getConfString(SWITCH, "false"))
                ? new EarlyFetch(spark, routes, mappers, workers)
                : NONE;
    }

    public Homes homes() {
        return homes;
    }

    /** Spark numbers a shuffle once it has the mappers. Call this before they are submitted. */
    public void setShuffle(int number) {
        if (homes.count() > 0) {
            shuffle = number;
        }
    }

    /** In a mapper, has its executor begin to fetch, and its file reported once that is written. */
    public void beginMapper(TaskContext task) {
        if (homes.count() > 0) {
            Puller.start(id, mappers);
            task.addTaskCompletionListener(this::report);
        }
    }

    /** On the driver, returns the same units, each bucket with its home as its location. */
    public ClaimableUnits atHomes(ClaimableUnits units) {
        List<Task> located = units.units().stream()
                .map(task -> bucketOf(task.units().get(0).fetch())
                        .flatMap(bucket -> log.workerOf(homes.homeOf(bucket)))
                        .map(worker -> task.at(List.of(worker)))
                        .orElse(task))
                .toList();
        return new ClaimableUnits(located, units.sizes(), units.mostTasks(), units.steps());
    }

    /**
     * In a task, returns the frames of a fetch, if that is a whole bucket of which this executor has a copy.
     *
     * @param fromMappers reads what the copy lacks
     */
    public Optional<Iterator<Frame>> read(
            Fetch fetch, Frame.Codec codec, Function<Fetch, Iterator<Frame>> fromMappers, TaskContext task) {
        return bucketOf(fetch)
                .flatMap(bucket -> Puller.copiesOf(id)
                        .flatMap(home -> home.take(homes.placeOf(bucket))
                                .map(copy -> new CopiedFrames(home, copy, fetch, codec, fromMappers, task))));
    }

    /** On the driver, has the executors delete their copies. */
    @Override
    public void close() {
        if (log != null) {
            log.close();
        }
    }

    private Optional<Integer> bucketOf(Fetch fetch) {
        if (fetch.round() != round || fetch.spans().size() != 1) {
            return Optional.empty();
        }
        Span span = fetch.spans().get(0);
        return Optional.of(span.partition())
                .filter(partition -> homes.hasHome(partition) && span.fromMapper() == 0 && span.toMapper() == mappers);
    }

    private void report(TaskContext task) {
        try {
            reports.add(MapOutput.written(task.partitionId(), MapOutputFile.of(shuffle, task), homes.buckets()));
        } catch (IOException noFile) {
            // The task has failed, or a plugin keeps its blocks elsewhere.
            LoggerFactory.getLogger(EarlyFetch.class).debug("A mapper's blocks cannot be fetched early", noFile);
        }
    }
}
