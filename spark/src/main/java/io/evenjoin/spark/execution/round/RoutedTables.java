package io.evenjoin.spark.execution.round;

import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.round.TwoPassRouting;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.execution.task.SourceReader;
import io.evenjoin.spark.execution.task.TaskWork;
import io.evenjoin.spark.execution.task.TaskWork.MapperReport;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.shuffle.BucketCache;
import io.evenjoin.spark.shuffle.Exchange;
import io.evenjoin.spark.shuffle.MatchStore;
import io.evenjoin.spark.shuffle.RoundShuffles;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.shuffle.early.EarlyFetch;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.LiveWorkers;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageProgress;
import io.evenjoin.spark.stage.StageRunner;
import io.evenjoin.spark.stage.TaskReports;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both inputs of a join as they lie in the {@link Exchange}, round by round. It runs the map stages and owns
 * what they leave on the executors, until it is closed. {@link SparkStages} joins the rows.
 */
public final class RoutedTables implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RoutedTables.class);

    private final SparkContext spark;
    private final StageRunner runner;
    private final JoinSpec spec;
    private final Operands operands;
    private final RoutedInput input;
    private final Exchange exchange;
    private RoundShuffles shuffles = RoundShuffles.NONE;
    private EarlyFetch early = EarlyFetch.NONE;
    private BucketCache bucketCache;
    private MatchStore matchStore;
    private long refetchedByEarlierWaves;

    /** @param spec has the dictionaries */
    public RoutedTables(StageRunner runner, JoinSpec spec, Operands operands, RoutedInput input) {
        this.runner = runner;
        this.spec = spec;
        this.operands = operands;
        this.input = input;
        spark = runner.spark();
        exchange = Exchange.of(runner);
        bucketCache = BucketCache.of(spark, spec);
        matchStore = MatchStore.of(spark);
    }

    /**
     * Runs the first shuffle. If a mapper ran twice and gave other rows, the whole shuffle is repeated, which is safe
     * because no task has read it yet.
     *
     * @param areClaimed whether tasks will claim the buckets, and so can prefer those whose home they are
     */
    ShuffleCounts routeInput(Routes routes, boolean areClaimed) {
        ShuffleCounts counts = routeScan(routes, areClaimed);
        for (int attempt = 1; counts.rerunDiffered() && attempt < RetryPolicy.ROUTING_ATTEMPTS; attempt++) {
            LOG.info("Routing again, since a map task that ran twice had other rows");
            removeShuffles();
            counts = routeScan(routes, areClaimed);
        }
        counts.scanned(input.scan().scanned());
        return counts;
    }

    public RoutedInput input() {
        return input;
    }

    private ShuffleCounts routeScan(Routes routes, boolean areClaimed) {
        early = areClaimed
                ? EarlyFetch.of(
                        spark, routes, input.costs().size(), spec.tuning().workers())
                : EarlyFetch.NONE;
        boolean inGroups = routes.round() == 0 && spec.tuning().fixedOrder();
        return route(
                routes,
                new MappedRdd<>(
                        input.scan().partitions(),
                        (rows, context) -> List.of(List.of(rows.next())).iterator()),
                inGroups
                        ? TwoPassRouting.onHostsOfGroups(input.costs(), LiveWorkers.hosts(spark), spec.tuning())
                        : input.costs(),
                early);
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
                sources.stream().map(Source::cost).toList(),
                EarlyFetch.NONE);
        // The cache is filled only after the second of two passes.
        if (routes.round() > 1) {
            bucketCache.removeAll(spark);
        }
        return counts;
    }

    /** Runs the map stage of this round's {@link MatchShuffle}. */
    void shuffleMatches(String stage, RDD<Frame> mappers, List<TaskCost> costs, int partitions) {
        shuffles = shuffles.withMatches(exchange.write(Exchange.Kind.MATCHES, stage, mappers, costs, partitions)
                .await());
    }

    /** Runs in the background. */
    void removeKeptMatches() {
        matchStore.removeAll(spark);
    }

    ClaimableUnits atHomes(ClaimableUnits units) {
        return early.atHomes(units);
    }

    MatchStore matchStore() {
        return matchStore;
    }

    public JoinSpec spec() {
        return spec;
    }

    /** Returns an RDD with one partition for each list of work. Spark makes lost blocks again for it. */
    <T> RDD<T> tasks(List<List<T>> work) {
        Stream<Shuffle> read = Stream.concat(input.shuffles().stream(), shuffles.all());
        return new ListRdd<>(spark, read.map(Shuffle::dependency).toList(), work);
    }

    public int rounds() {
        return shuffles.lastRound();
    }

    /** The bytes that later rounds fetched a second time. */
    public long refetchedBytes() {
        return refetchedByEarlierWaves + bucketCache.refetchedBytes();
    }

    TaskWork work() {
        return new TaskWork(
                spec,
                operands,
                shuffles,
                bucketCache,
                matchStore,
                spark.longAccumulator(StageProgress.PAIRS_TRIED),
                runner.clock(),
                runner.settings(),
                input.leftOut().orElse(null));
    }

    /** Frees the disks for the next wave. Nothing that it stores has the name of something that is being removed. */
    public void clear() {
        refetchedByEarlierWaves = refetchedBytes();
        bucketCache.removeAll(spark);
        removeKeptMatches();
        removeShuffles();
        bucketCache = BucketCache.of(spark, spec);
        matchStore = MatchStore.of(spark);
    }

    @Override
    public void close() {
        bucketCache.removeAll(spark);
        removeKeptMatches();
        removeShuffles();
        input.close();
    }

    private void removeShuffles() {
        early.close();
        shuffles.all().forEach(Shuffle::remove);
        shuffles = RoundShuffles.NONE;
    }

    private ShuffleCounts route(Routes routes, RDD<List<Rows>> inputs, List<TaskCost> costs, EarlyFetch fetching) {
        LOG.info(
                "Round {} routes cold keys to {} buckets, and {} hot keys to {} sub-partitions",
                routes.round(),
                routes.buckets(),
                routes.hotRoutes().size(),
                routes.partitions() - routes.firstHotPartition());
        ShuffleCounts counts = new ShuffleCounts(
                routes, costs.size(), spark.isLocal() || !spec.tuning().fixedOrder());
        TaskReports<MapperReport> reports = TaskReports.to(spark, each -> counts.add(each.worker(), each.report()));
        TaskWork work = work();
        RDD<Frame> mappers =
                new MappedRdd<>(inputs, (rows, context) -> work.route(routes, rows.next(), reports, context));
        Shuffle rows = exchange.write(
                        Exchange.Kind.ROWS, "route " + routes.round(), mappers, costs, routes.partitions(), fetching)
                .await();
        shuffles = shuffles.withRows(routes.round(), rows);
        return counts;
    }
}
