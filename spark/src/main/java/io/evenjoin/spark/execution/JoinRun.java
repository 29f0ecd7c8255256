package io.evenjoin.spark.execution;

import io.evenjoin.core.aggregate.PartialAggregate;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.placement.WorkerHistory;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.progress.FinishedSplits;
import io.evenjoin.core.report.DiskForecast;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.round.LazyStages;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.shuffle.Wave;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.core.size.TileSizeEstimator;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.execution.keysfirst.KeysFirst;
import io.evenjoin.spark.execution.ledger.FileLedger;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.ledger.Resumption;
import io.evenjoin.spark.execution.ledger.WrittenSplits;
import io.evenjoin.spark.execution.output.DiscardSink;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.execution.output.WorkRecord;
import io.evenjoin.spark.execution.plan.JoinPlan;
import io.evenjoin.spark.execution.plan.JoinPlanner;
import io.evenjoin.spark.execution.profile.ProfiledInputs;
import io.evenjoin.spark.execution.profile.SizePrediction;
import io.evenjoin.spark.execution.round.LazyOutput;
import io.evenjoin.spark.execution.round.LazyTasks;
import io.evenjoin.spark.execution.round.MatchShuffle;
import io.evenjoin.spark.execution.round.RoutedInput;
import io.evenjoin.spark.execution.round.RoutedTables;
import io.evenjoin.spark.execution.round.SparkStages;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.streamed.StreamedJoin;
import io.evenjoin.spark.execution.task.PartialAggregateOutput;
import io.evenjoin.spark.execution.task.ProjectedOutput;
import io.evenjoin.spark.execution.task.SinkOutput;
import io.evenjoin.spark.execution.task.TaskOutput;
import io.evenjoin.spark.execution.wave.WavePlanner;
import io.evenjoin.spark.execution.wave.WaveProgress;
import io.evenjoin.spark.execution.wave.WaveRun;
import io.evenjoin.spark.metrics.ApplicationMetrics;
import io.evenjoin.spark.projection.ProjectionPlan;
import io.evenjoin.spark.projection.ProjectionPlan.Projected;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.stage.EvenlyReadRdd;
import io.evenjoin.spark.stage.LiveWorkers;
import io.evenjoin.spark.stage.StageRunner;
import io.evenjoin.spark.stage.Timeline;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.internal.SQLConf;
import org.slf4j.LoggerFactory;

/**
 * One execution of the operator, on the driver. It samples the keys, may predict the result's size, and runs the rounds
 * with one of three outputs: sinks ({@link #join}), batches for other operators ({@link #lazily}), or a partial
 * aggregate ({@link #aggregated}).
 */
public final class JoinRun implements AutoCloseable {
    /**
     * Spark evaluates a query as often as its rows are used, and each time they must come in the same order. This seed
     * is never shown. A run that need not be repeatable draws one of its own, and names it in its report.
     */
    private static final KeyHash APPLICATION_HASH = KeyHash.random();

    private final SparkContext spark;
    private final Operands operands;
    private final LiveWorkers workers;
    private final int plannedWorkers;
    private final ApplicationMetrics metrics;
    private final JoinSpec spec;
    private final RowAccounting accounting;
    private final Timeline timeline;
    private final StageRunner runner;
    private final Runnable check;
    private final long reportedMatchBytes;
    private final ProfiledInputs inputs;
    private final JoinPlanner plans;
    private final Resumption.Mode resumeMode;
    private final WaveProgress progress;
    private final WavePlanner waves;
    private final long startNanos = System.nanoTime();

    /** Null until the routing is about to begin. */
    private JoinPlan plan;

    private DoubleConsumer pairsListener = pairs -> {};

    /**
     * @param narrowerJoins see {@link JoinSpec}
     * @param repeatable whether each evaluation must give a row the same task and position: if Spark's operators read
     *     the output, or if our projection has a function such as {@code rand}
     * @param check runs after the last round, and may fail the join before its result is released
     * @param earlierSeed that of the run which this one resumes, or zero
     */
    public JoinRun(
            SparkContext spark,
            SQLConf conf,
            ClusterSize cluster,
            Operands operands,
            Both<JoinInput> inputs,
            Packing packing,
            int narrowerJoins,
            boolean repeatable,
            JoinProgress progress,
            Runnable check,
            long earlierSeed) {
        this.check = check;
        this.spark = spark;
        this.operands = operands;
        workers = new LiveWorkers(spark, conf);
        plannedWorkers = cluster.workers();
        metrics = ApplicationMetrics.of(spark);
        long seed = earlierSeed != 0 ? earlierSeed : Setting.SEED.number(conf);
        KeyHash drawn = repeatable ? APPLICATION_HASH : KeyHash.random();
        Tuning tuning = TuningSettings.of(spark, conf, cluster, repeatable && !packing.aggregated());
        spec = operands.spec(tuning, packing, seed == 0 ? drawn : KeyHash.of(seed))
                .withNarrowerJoins(narrowerJoins);

        reportedMatchBytes = MatchShuffle.reportedBytes(spark, conf);
        accounting = new RowAccounting(spec);
        resumeMode = Resumption.Mode.of(conf);

        this.progress = new WaveProgress(progress);
        timeline = new Timeline(spark, spec, this.progress);
        runner = new StageRunner(
                spark,
                conf,
                workers,
                plannedWorkers,
                accounting.loads(),
                timeline,
                () -> inputs.left().isComputed() || inputs.right().isComputed());
        this.inputs = new ProfiledInputs(spark, runner, spec, operands, inputs);
        plans = new JoinPlanner(
                spark,
                conf,
                spec,
                this.inputs::inputs,
                () -> workers.now().size(),
                resumeMode == Resumption.Mode.ALWAYS);
        waves = new WavePlanner(spark, conf, runner, workers, plannedWorkers, this.inputs);
    }

    /** Samples the keys of both sides. A side that Spark computes is not computed again after this. */
    public Profile profile() {
        return inputs.profile(accounting.loads());
    }

    /** Runs stages that count the keys exactly and join some sample rows, to predict the size of the result. */
    public SizeForecast predict(Profile profile, TileSizeEstimator tileSizes) {
        return new SizePrediction(spark, runner, operands, inputs)
                .forecast(profile, tileSizes, () -> workers.now().size())
                .with(plans.best(profile).forecast(profile));
    }

    /** Runs stages that ask the workers for their free space and sample some rows, to predict the size of the shuffle. */
    public DiskForecast predictDisks(Profile profile) {
        JoinPlan best = plans.best(profile);
        return waves.forecast(planner(profile), best.routed(profile, spec.tuning()), !best.routesAllRows());
    }

    /**
     * The listener is told after each routing how many pairs the tiles of the hot keys will visit in all. It may throw.
     */
    public void onPlannedPairs(DoubleConsumer listener) {
        pairsListener = listener;
    }

    /** Runs the join through a projection into sinks, one for each attempt of a task. It leaves out what the record has. */
    public <R extends Serializable> JoinOutcome<R> join(
            Profile profile, ProjectionPlan projection, SinkFactory<R> sinks, Optional<WorkRecord<R>> record) {
        Resumption<R> resumption = new Resumption<>(record, resumeMode, spec, profile, startNanos);
        FileLedger<Projected<R>> ledger = new FileLedger<>(this::countProjection);
        SinkFactory<Projected<R>> unnumbered =
                ProjectedOutput.before(sinks, projection, 0, spec.tuning().batchRows());
        MapperOutput<Projected<R>> ofMappers =
                new MapperOutput<>(spark, unnumbered, runner.clock(), resumption.earlierSplits(), ledger);

        RoutedInput input = resumption
                .earlier()
                .map(earlier -> plans.of(earlier, profile))
                .orElseGet(() -> Optional.of(plans.best(profile)).filter(best -> suitsTheDisks(best, profile)))
                .flatMap(first -> open(first, profile, ofMappers))
                .orElseGet(() -> {
                    WrittenSplits.requireSame(!resumption.hasEarlierWork(), "workers");
                    return openWithoutTable(profile, ofMappers);
                });
        try (RoutedTables tables = tablesOf(input)) {
            resumption.follow(plan);
            accounting.countOutputAtOnce();
            SparkStages<Projected<R>> stages =
                    stages(tables, new ProjectedOutput<>(projection, sinks, !spec.isLazy()), ledger, unnumbered);
            KeyRanges keys = resumption.unfinishedKeys();
            new WaveRun<>(accounting, resumption, ofMappers, ledger, progress)
                    .run(
                            plan instanceof JoinPlan.Streamed
                                    ? List.of(Wave.of(keys))
                                    : waves.plan(planner(profile), input.profile(), !plan.routesAllRows(), keys),
                            planner(profile),
                            stages);
            input.finish(accounting);
            check.run();
            List<Projected<R>> results = ledger.results();
            return resumption.withEarlierWork(new JoinOutcome<>(
                    results.stream().map(Projected::result).toList(),
                    report(stages)
                            .withProjected(results.stream()
                                    .mapToLong(Projected::addedRows)
                                    .sum())));
        }
    }

    /**
     * Routes the sides and plans the tasks, and ends this run.
     *
     * @param triesCondition see {@link LazyStages}
     * @param planned gets a report that has no output yet
     * @param complete gets the whole report if all the output is ever read, on the thread of Spark's scheduler
     */
    public LazyTasks lazily(boolean triesCondition, Consumer<JoinReport> planned, Consumer<JoinReport> complete) {
        try (timeline) {
            Profile profile = profile();
            SparkStages<Boolean> stages = withoutFiles(profile, new SinkOutput<>(DiscardSink.FACTORY));
            LazyStages lazy = new LazyStages(spec, stages, accounting, triesCondition);
            runRounds(profile, stages.tables().input(), lazy);
            WorkerHistory history = workers.history();
            planned.accept(report(stages, history, 0));
            RDD<OutputBatches> outputs = new LazyOutput(
                            accounting,
                            fetchedBytes ->
                                    complete.andThen(metrics::joinEnded).accept(report(stages, history, fetchedBytes)))
                    .of(stages.tables(), lazy.tasks());
            return new LazyTasks(
                    stages.tables(),
                    lazy.tasks(),
                    lazy.loads(),
                    EvenlyReadRdd.of(outputs, lazy.loads(), workers.now().size()));
        }
    }

    /** Runs a join of {@link Packing#AGGREGATED}, and ends this run. One group may be in many of the rows returned. */
    public RDD<InternalRow> aggregated(
            PartialAggregate aggregate, List<Attribute> output, Consumer<JoinReport> reader) {
        try (timeline) {
            Profile profile = profile();
            PartialAggregateOutput groups = new PartialAggregateOutput(aggregate);
            SparkStages<Boolean> stages = withoutFiles(profile, groups);
            runRounds(profile, stages.tables().input(), stages);
            reader.accept(report(stages));
            return groups.rows(spark, output, spec.tuning().cores());
        }
    }

    public JoinSpec spec() {
        return spec;
    }

    /** The hot keys whose tiles have been planned so far, heaviest first. */
    public List<HotKey> hotKeys() {
        return accounting.hotKeys();
    }

    /**
     * A run that has returned an RDD must not be closed: Spark's cleaner removes its shuffles once the RDD is unused.
     */
    @Override
    public void close() {
        timeline.close();
        inputs.close();
    }

    /** A streamed join has only one wave. */
    private boolean suitsTheDisks(JoinPlan candidate, Profile profile) {
        return !(candidate instanceof JoinPlan.Streamed streamed)
                || waves.plan(planner(profile), streamed.routed(), /* keysFirst= */ true, KeyRanges.ALL)
                                .size()
                        == 1;
    }

    /** Takes this plan, and runs its stages before the routing. Returns nothing if it streams, and must give that up. */
    private Optional<RoutedInput> open(JoinPlan chosen, Profile profile, MapperOutput<?> ofMappers) {
        plan = chosen;
        JoinSpec withIds = inputs.withDictionaries();
        if (chosen instanceof JoinPlan.Streamed streamed) {
            return StreamedJoin.open(runner, withIds, operands, inputs.inputs(), streamed, ofMappers);
        }
        if (chosen instanceof JoinPlan.Tested tested) {
            return Optional.of(
                    KeysFirst.open(runner, withIds, operands, inputs.inputs(), tested.test(), profile, ofMappers));
        }
        InputScan scan = inputs.scanWithIds();
        return Optional.of(new RoutedInput.Whole(scan, inputs.costs(scan), profile));
    }

    private RoutedInput openWithoutTable(Profile profile, MapperOutput<?> ofMappers) {
        return open(plans.withoutTable(profile), profile, ofMappers).orElseThrow();
    }

    private RoutedTables tablesOf(RoutedInput input) {
        return new RoutedTables(runner, inputs.withDictionaries(), operands, input);
    }

    /** A worker's output is what its sinks were given, after lookups and filters. */
    private void countProjection(FileLedger.Entry<? extends Projected<?>> files) {
        accounting
                .loads()
                .addOutput(
                        files.worker(),
                        new Volume(
                                (double) files.result().addedRows(),
                                files.result().addedBytes()));
    }

    /** Returns the stages of a join whose rows Spark reads. */
    private SparkStages<Boolean> withoutFiles(Profile profile, TaskOutput<Boolean> output) {
        SinkFactory<Boolean> none = (attempt, memoryBytes) -> {
            throw new IllegalStateException("Only the mappers of a write can pad rows");
        };
        FileLedger<Boolean> ledger = new FileLedger<>(files -> {});
        RoutedInput input =
                openWithoutTable(profile, new MapperOutput<>(spark, none, runner.clock(), FinishedSplits.NONE, ledger));
        return stages(tablesOf(input), output, ledger, DiscardSink.FACTORY);
    }

    private void runRounds(Profile ofAllRows, RoutedInput input, Stages stages) {
        Rounds.run(planner(ofAllRows), input.profile(), stages, accounting, () -> input.reconcile(accounting));
        check.run();
    }

    private <R extends Serializable> SparkStages<R> stages(
            RoutedTables tables, TaskOutput<R> taskOutput, FileLedger<R> ledger, SinkFactory<?> rerunSinks) {
        return new SparkStages<>(
                runner,
                tables,
                new SparkStages.Setup<>(
                        taskOutput,
                        ledger,
                        pairsListener.andThen(timeline::expect),
                        this::hotKeys,
                        reportedMatchBytes,
                        spec.narrowerJoins() == 0 ? DiscardSink.FACTORY : rerunSinks));
    }

    public Planner planner(Profile profile) {
        return inputs.planner(profile);
    }

    private JoinReport report(SparkStages<?> stages) {
        JoinReport report = report(stages, workers.history(), 0);
        report.loadWarning().ifPresent(LoggerFactory.getLogger(JoinRun.class)::warn);
        report.everyPairWarning()
                .filter(any -> operands.testsEveryPair())
                .ifPresent(LoggerFactory.getLogger(JoinRun.class)::warn);
        metrics.joinEnded(report);
        return report;
    }

    private JoinReport report(SparkStages<?> stages, WorkerHistory history, long lazilyFetchedBytes) {
        return new JoinReport(
                accounting.counts(),
                accounting.loads().report(history),
                accounting.hotKeys(),
                timeline.spans(),
                accounting.rounds(),
                accounting.spilledBytes(),
                stages.shuffledBytes() + lazilyFetchedBytes,
                accounting.sentRatio(stages.tables().refetchedBytes()),
                spec.hash().equals(APPLICATION_HASH) ? 0 : spec.hash().seed(),
                accounting.loads().largestScan(),
                plan.report(accounting.unroutedRows()));
    }
}
