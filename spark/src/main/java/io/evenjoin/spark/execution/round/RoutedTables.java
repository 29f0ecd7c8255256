package io.evenjoin.spark.execution.round;

import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.round.TwoPassRouting;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.execution.task.SourceReader;
import io.evenjoin.spark.execution.task.TaskWork;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.shuffle.BucketCache;
import io.evenjoin.spark.shuffle.MapReports;
import io.evenjoin.spark.shuffle.MatchStore;
import io.evenjoin.spark.stage.LiveWorkers;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageProgress;
import io.evenjoin.spark.stage.StageRunner;
import java.util.List;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Product2;

/**
 * Both inputs of a join as they lie in its {@link Exchange}, round by round. It runs the map stages and owns
 * what they leave on the executors, until it is closed. {@link SparkStages} joins the rows.
 */
public final class RoutedTables implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RoutedTables.class);

    private final SparkContext spark;
    private final StageRunner runner;
    private final JoinSpec spec;
    private final Operands operands;
    private final InputScan scan;
    private final List<TaskCost> scanCosts;
    private final RDD<Rows> unrouted;
    private final Optional<RoutedInput> tested;
    private final Exchange exchange;
    private BucketCache bucketCache;
    private MatchStore matchStore;
    private long refetchedByEarlierWaves;

    /** @param unrouted the rows that keys first has left out, or null */
    public RoutedTables(
            SparkContext spark,
            StageRunner runner,
            JoinSpec spec,
            Operands operands,
            InputScan scan,
            List<TaskCost> scanCosts,
            RDD<Rows> unrouted) {
        this(spark, runner, spec, operands, scan, scanCosts, unrouted, Optional.empty());
    }

    /** Tables of which only the rows that may have a partner are routed. */
    public RoutedTables(SparkContext spark, StageRunner runner, JoinSpec spec, Operands operands, RoutedInput scan) {
        this(spark, runner, spec, operands, scan.kept(), scan.costs(), scan.rejected(), Optional.of(scan));
    }

    private RoutedTables(
            SparkContext spark,
            StageRunner runner,
            JoinSpec spec,
            Operands operands,
            InputScan scan,
            List<TaskCost> scanCosts,
            RDD<Rows> unrouted,
            Optional<RoutedInput> tested) {
        this.tested = tested;
        this.unrouted = unrouted;
        this.spark = spark;
        this.runner = runner;
        this.spec = spec;
        this.operands = operands;
        this.scan = scan;
        this.scanCosts = scanCosts;
        exchange = new Exchange(spark, runner, tested.isPresent() ? tested.get().shuffles() : List.of());
        bucketCache = BucketCache.of(spark, spec);
        matchStore = MatchStore.of(spark);
    }

    /**
     * Runs the first shuffle. If a mapper ran twice and gave other rows, the whole shuffle is repeated, which is safe
     * because no task has read it yet.
     */
    ShuffleCounts routeInput(Routes routes) {
        ShuffleCounts counts = routeScan(routes);
        for (int attempt = 1; counts.rerunDiffered() && attempt < RetryPolicy.ROUTING_ATTEMPTS; attempt++) {
            LOG.info("Routing again, since a map task that ran twice had other rows");
            exchange.clear();
            counts = routeScan(routes);
        }
        counts.scanned(scan.scanned());
        return counts;
    }

    /** Returns the rows that {@link #routeInput} has left out because they have no partner. */
    public List<UnroutedRows> withoutPartner() {
        return tested.map(RoutedInput::unrouted).orElse(List.of());
    }

    private ShuffleCounts routeScan(Routes routes) {
        boolean inGroups = routes.round() == 0 && spec.tuning().fixedOrder();
        return route(
                routes,
                new MappedRdd<>(
                        scan.partitions(),
                        (rows, context) -> List.of(List.of(rows.next())).iterator()),
                inGroups
                        ? TwoPassRouting.onHostsOfGroups(scanCosts, LiveWorkers.hosts(spark), spec.tuning())
                        : scanCosts);
    }

    ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        SourceReader reader = new SourceReader(work());
        RDD<Source> ofMappers = tasks(sources.stream().map(List::of).toList());
        ShuffleCounts counts = route(
                routes,
                new MappedRdd<>(
                        ofMappers,
                        (source, context) ->
                                List.of(reader.read(source.next(), context)).iterator()),
                sources.stream().map(Source::cost).toList());
        bucketCache.removeAll();
        return counts;
    }

    /** Runs the map stage of this round's {@link MatchShuffle}, and returns the round that a fetch from it must name. */
    int shuffleMatches(String stage, RDD<Product2<Integer, Frame>> mappers, List<TaskCost> costs, int partitions) {
        exchange.write(-rounds(), stage, mappers, costs, partitions);
        return -rounds();
    }

    /** Runs in the background. */
    void removeKeptMatches() {
        matchStore.removeAll(spark);
    }

    MatchStore matchStore() {
        return matchStore;
    }

    public JoinSpec spec() {
        return spec;
    }

    /** See {@link Exchange#tasks}. */
    public <T> RDD<T> tasks(List<List<T>> work) {
        return exchange.tasks(work);
    }

    public int rounds() {
        return exchange.lastRound();
    }

    /** The bytes that later rounds fetched a second time. */
    public long refetchedBytes() {
        return refetchedByEarlierWaves + bucketCache.refetchedBytes();
    }

    TaskWork work() {
        return new TaskWork(
                spec,
                operands,
                exchange.readers(),
                bucketCache,
                matchStore,
                spark.longAccumulator(StageProgress.PAIRS_TRIED),
                runner.clock(),
                runner.settings(),
                unrouted);
    }

    /** Frees the disks for the next wave. Nothing that it stores has the name of something that is being removed. */
    public void clear() {
        refetchedByEarlierWaves = refetchedBytes();
        bucketCache.removeAll();
        removeKeptMatches();
        exchange.clear();
        bucketCache = BucketCache.of(spark, spec);
        matchStore = MatchStore.of(spark);
    }

    @Override
    public void close() {
        bucketCache.removeAll();
        removeKeptMatches();
        exchange.close();
        tested.ifPresent(rows -> rows.remove(runner));
    }

    private ShuffleCounts route(Routes routes, RDD<List<Rows>> inputs, List<TaskCost> costs) {
        LOG.info(
                "Round {} routes cold keys to {} buckets, and {} hot keys to {} sub-partitions",
                routes.round(),
                routes.buckets(),
                routes.hotRoutes().size(),
                routes.partitions() - routes.firstHotPartition());
        ShuffleCounts counts = new ShuffleCounts(
                routes, costs.size(), spark.isLocal() || !spec.tuning().fixedOrder());
        MapReports reports = new MapReports(counts);
        spark.register(reports);
        TaskWork work = work();
        MappedRdd<List<Rows>, Product2<Integer, Frame>> mappers =
                new MappedRdd<>(inputs, (rows, context) -> work.route(routes, rows.next(), reports, context));
        exchange.write(routes.round(), "route " + routes.round(), mappers, costs, routes.partitions());
        return counts;
    }
}
