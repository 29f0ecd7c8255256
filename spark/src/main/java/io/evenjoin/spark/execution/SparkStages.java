package io.evenjoin.spark.execution;

import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.execution.TaskOutput.Attempt;
import io.evenjoin.spark.execution.TaskWork.Rows;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.shim.ShuffleFiles;
import io.evenjoin.spark.shuffle.BucketCache;
import io.evenjoin.spark.shuffle.MapReports;
import io.evenjoin.spark.shuffle.Shuffles;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageProgress;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Product2;

/** Runs the stages of core's rounds as Spark jobs, and keeps the results of the attempts that won. */
final class SparkStages<R extends Serializable> implements Stages {
    private static final Logger LOG = LoggerFactory.getLogger(SparkStages.class);

    private final SparkContext spark;
    private final StageRunner runner;
    private final Setup<R> setup;
    private final List<ShuffleDependency<Integer, Frame, Frame>> shuffles = new ArrayList<>();
    private final List<R> taskResults = new ArrayList<>();
    private final List<List<WorkUnit>> replay = new ArrayList<>();
    private final BucketCache bucketCache;
    private long shuffledBytes;

    record Setup<R>(
            JoinSpec spec,
            Operands operands,
            InputScan scan,
            List<TaskCost> scanCosts,
            TaskOutput<R> taskOutput,
            DoubleConsumer expectedPairs,
            Supplier<List<HotKey>> hotKeys) {}

    SparkStages(SparkContext spark, StageRunner runner, Setup<R> setup) {
        this.spark = spark;
        this.runner = runner;
        this.setup = setup;
        bucketCache = BucketCache.of(spark);
    }

    @Override
    public ShuffleCounts routeInput(Routes routes) {
        return route(
                routes,
                new MappedRdd<>(
                        setup.scan().partitions(),
                        (rows, context) -> List.of(List.of(rows.next())).iterator()),
                setup.scanCosts());
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        TaskWork work = work();
        RDD<Fetch> fetches = new ListRdd<>(
                spark,
                shuffles,
                sources.stream().map(source -> List.of(source.fetch())).toList());
        ShuffleCounts counts = route(
                routes,
                new MappedRdd<>(
                        fetches,
                        (fetch, context) ->
                                List.of(work.reread(fetch.next(), context)).iterator()),
                sources.stream().map(Source::cost).toList());
        bucketCache.removeAll();
        return counts;
    }

    @Override
    public void expect(double pairs) {
        setup.expectedPairs().accept(pairs);
    }

    @Override
    public List<Finished> join(String stage, List<Task> tasks) {
        if (stage.startsWith("join")) {
            logTiles(tasks);
        }
        MappedRdd<?, Attempt<R>> attempts = setup.taskOutput()
                .attempts(
                        new ListRdd<>(
                                spark, shuffles, tasks.stream().map(Task::units).toList()),
                        work());
        List<Attempt<R>> winners =
                runner.collect(stage, attempts, tasks.stream().map(Task::cost).toList());
        for (int task = 0; task < tasks.size(); task++) {
            taskResults.add(winners.get(task).result());
            shuffledBytes += winners.get(task).fetchedBytes();
            replay.add(replayOf(
                    tasks.get(task).units(), winners.get(task).finished().outcomes()));
        }
        return winners.stream().map(Attempt::finished).toList();
    }

    List<R> taskResults() {
        return taskResults;
    }

    BucketCache bucketCache() {
        return bucketCache;
    }

    long shuffledBytes() {
        return shuffledBytes;
    }

    /** The tiles of every round and stage as one RDD. Joining them again gives the same rows. */
    RDD<WorkUnit> replay() {
        return new ListRdd<>(spark, shuffles, replay);
    }

    TaskWork work() {
        return new TaskWork(
                setup.spec(),
                setup.operands(),
                new Shuffles(
                        shuffles.stream().map(ShuffleDependency::shuffleHandle).toList()),
                bucketCache,
                spark.longAccumulator(StageProgress.PAIRS_TRIED));
    }

    void removeShuffles() {
        bucketCache.removeAll();
        ShuffleFiles.remove(
                spark, shuffles.stream().map(ShuffleDependency::shuffleId).toList());
    }

    private ShuffleCounts route(Routes routes, RDD<List<Rows>> inputs, List<TaskCost> costs) {
        LOG.info(
                "Round {} routes cold keys to {} buckets, and {} hot keys to {} sub-partitions",
                routes.round(),
                routes.buckets(),
                routes.hotRoutes().size(),
                routes.partitions() - Routes.firstHotPartition(routes.buckets()));
        ShuffleCounts counts = new ShuffleCounts(routes, costs.size());
        MapReports reports = new MapReports(counts);
        spark.register(reports);
        TaskWork work = work();
        MappedRdd<List<Rows>, Product2<Integer, Frame>> mappers =
                new MappedRdd<>(inputs, (rows, context) -> work.route(routes, rows.next(), reports, context));
        shuffles.add(runner.shuffle(
                "route " + routes.round(), mappers, costs, placed -> Shuffles.of(placed, routes.partitions())));
        return counts;
    }

    /** Logs counts only, because the values of keys may be sensitive. */
    private void logTiles(List<Task> tasks) {
        int round = shuffles.size();
        List<KeyPath> paths = setup.hotKeys().get().stream()
                .filter(key -> key.round() == round)
                .map(HotKey::path)
                .toList();
        LOG.info(
                "Round {} joins {} keys that are hot in both and {} that are hot in one, in {} tiles",
                round,
                Collections.frequency(paths, KeyPath.HOT_IN_BOTH),
                Collections.frequency(paths, KeyPath.HOT_IN_ONE),
                tasks.stream()
                        .flatMap(task -> task.units().stream())
                        .filter(tile -> tile instanceof WorkUnit.Chunks || tile instanceof WorkUnit.Packed)
                        .count());
    }

    private static List<WorkUnit> replayOf(List<WorkUnit> tiles, List<TileOutcome> outcomes) {
        return IntStream.range(0, tiles.size())
                .boxed()
                .flatMap(tile -> outcomes.get(tile).replayOf(tiles.get(tile)).stream())
                .toList();
    }
}
