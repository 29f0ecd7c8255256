package io.evenjoin.spark.execution;

import io.evenjoin.core.aggregate.PartialAggregate;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.placement.WorkerHistory;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.progress.FinishedSplits;
import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.core.report.DiskForecast;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.round.LazyStages;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.core.size.TileSizeEstimator;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.spark.execution.keysfirst.KeysFirst;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.ledger.Resumption;
import io.evenjoin.spark.execution.ledger.WrittenSplits;
import io.evenjoin.spark.execution.output.DiscardSink;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.execution.output.WorkRecord;
import io.evenjoin.spark.execution.profile.ProfiledInputs;
import io.evenjoin.spark.execution.profile.SizePrediction;
import io.evenjoin.spark.execution.round.LazyOutput;
import io.evenjoin.spark.execution.round.LazyTasks;
import io.evenjoin.spark.execution.round.MatchShuffle;
import io.evenjoin.spark.execution.round.RoutedTables;
import io.evenjoin.spark.execution.round.SparkStages;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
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
    private final String keysFirstMode;
    private final String sharedTableMode;
    private final Resumption.Mode resumeMode;
    private final WaveProgress progress;
    private final WavePlanner waves;
    private final long startNanos = System.nanoTime();
    private Optional<KeysFirstPlan> keysFirstPlan = Optional.empty();
    private Optional<StreamPlan> streamPlan = Optional.empty();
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
        keysFirstMode = Setting.KEYS_FIRST.choice(conf, "auto", "never", "filter", "bits");
        reportedMatchBytes = MatchShuffle.reportedBytes(spark, conf);
        accounting = new RowAccounting(spec);
        resumeMode = Resumption.Mode.of(conf);
        boolean needsShuffle =
                List.of("filter", "bits").contains(keysFirstMode) || resumeMode == Resumption.Mode.ALWAYS;
        String wanted = Setting.SHARED_TABLE.choice(conf, "auto", "never", "left", "right");
        sharedTableMode = wanted.equals("auto") && needsShuffle ? "never" : wanted;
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
                .with(toStream(profile)
                        .map(chosen -> chosen.forecast(profile))
                        .or(() -> inputs.keysFirst(keysFirstMode, profile)
                                .map(chosen -> chosen.plan().forecast(profile)))
                        .orElse(KeysFirstReport.NONE));
    }

    /** Runs stages that ask the workers for their free space and sample some rows, to predict the size of the shuffle. */
    public DiskForecast predictDisks(Profile profile) {
        Optional<Profile> kept = toStream(profile)
                .map(StreamedJoin.Choice::routed)
                .or(() -> inputs.keysFirst(keysFirstMode, profile)
                        .map(chosen -> chosen.plan().kept(profile, Both.of(side -> null), spec.tuning())));
        return waves.forecast(planner(profile), kept.orElse(profile), kept.isPresent());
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
        Optional<StreamPlan> earlierStream = resumption.earlier().flatMap(FinishedWork::stream);
        Optional<StreamedJoin> streamed = toStream(profile)
                .filter(chosen -> !resumption.hasEarlierWork()
                        && waves.plan(planner(profile), chosen.routed(), /* keysFirst= */ true, KeyRanges.ALL)
                                        .size()
                                == 1)
                .or(() -> earlierStream.flatMap(plan -> inputs.toStream(plan, profile, streamingWorkers())))
                .flatMap(chosen -> inputs.build(chosen, projection.before(sinks.copyPolicy())));
        if (streamed.isPresent()) {
            return stream(streamed.get(), profile, projection, sinks, resumption);
        }
        WrittenSplits.requireSame(earlierStream.isEmpty(), "workers");
        Optional<KeysFirst> keysFirst = resumption
                .earlier()
                .map(earlier -> earlier.keysFirst().map(inputs::keysFirst))
                .orElseGet(() -> inputs.keysFirst(keysFirstMode, profile));
        SinkFactory<Projected<R>> unnumbered =
                ProjectedOutput.before(sinks, projection, 0, spec.tuning().batchRows());
        MapperOutput<Projected<R>> ofMappers =
                new MapperOutput<>(spark, unnumbered, runner.clock(), resumption.earlierSplits());
        KeysFirst.Routed routed = shuffled(keysFirst, profile, ofMappers);
        ProjectedOutput<R> output = new ProjectedOutput<>(projection, sinks, !spec.isLazy(), accounting.loads());
        SparkStages<Projected<R>> stages = stages(routed.tables(), output, unnumbered);
        accounting.countOutputAtOnce();
        resumption.follow(keysFirstPlan);
        try {
            new WaveRun<>(accounting, resumption, ofMappers, progress)
                    .run(
                            waves.plan(
                                    planner(profile),
                                    routed.profile(),
                                    keysFirst.isPresent(),
                                    resumption.unfinishedKeys()),
                            planner(profile),
                            routed.profile(),
                            stages,
                            () -> count(output, ofMappers));
            List<Projected<R>> results = new ArrayList<>(stages.taskResults());
            ofMappers.winners().values().forEach(task -> results.add(task.result()));
            return resumption.withEarlierWork(checked(results, stages));
        } finally {
            stages.tables().close();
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
            KeysFirst.Routed routed = shuffled(profile);
            SparkStages<Boolean> stages = stages(routed.tables(), new SinkOutput<>(DiscardSink.FACTORY));
            LazyStages lazy = new LazyStages(spec, stages, accounting, triesCondition);
            runRounds(profile, routed, lazy);
            check.run();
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
            KeysFirst.Routed routed = shuffled(profile);
            SparkStages<Boolean> stages = stages(routed.tables(), groups);
            runRounds(profile, routed, stages);
            check.run();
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

    private Optional<StreamedJoin.Choice> toStream(Profile profile) {
        return inputs.toStream(sharedTableMode, profile, streamingWorkers());
    }

    private int streamingWorkers() {
        return Math.max(spec.tuning().workers(), workers.now().size());
    }

    /** Runs a join whose table has been built. It has one wave, and records nothing from which it could be resumed. */
    private <R extends Serializable> JoinOutcome<R> stream(
            StreamedJoin join,
            Profile profile,
            ProjectionPlan projection,
            SinkFactory<R> sinks,
            Resumption<R> resumption) {
        streamPlan = Optional.of(join.plan());
        SinkFactory<Projected<R>> unnumbered =
                ProjectedOutput.before(sinks, projection, 0, spec.tuning().batchRows());
        resumption.follow(join.plan());
        Function<FinishedSplits, MapperOutput<Projected<R>>> ownSinks =
                earlier -> new MapperOutput<>(spark, unnumbered, runner.clock(), earlier);
        MapperOutput<Projected<R>> ofMappers = ownSinks.apply(resumption.earlierSplits());
        MapperOutput<Projected<R>> ofTable = ownSinks.apply(FinishedSplits.NONE);
        ProjectedOutput<R> output = new ProjectedOutput<>(projection, sinks, /* mayRepack= */ true, accounting.loads());
        KeysFirst.Routed routed = join.routed(ofMappers);
        try (RoutedTables tables = routed.tables()) {
            SparkStages<Projected<R>> stages = stages(tables, output, unnumbered);
            List<Projected<R>> results = new ArrayList<>();
            new WaveRun<>(accounting, resumption, ofMappers, progress)
                    .run(List.of(resumption.unfinishedKeys()), planner(profile), routed.profile(), stages, () -> {
                        results.addAll(count(output, ofMappers));
                        join.account(ofMappers, accounting);
                    });
            results.addAll(stages.taskResults());
            join.padTable(ofTable, accounting);
            results.addAll(count(output, ofTable));
            return resumption.withEarlierWork(checked(results, stages));
        }
    }

    /** Counts the winning attempts of tasks that had sinks of their own, and returns their results. */
    private static <R> List<Projected<R>> count(ProjectedOutput<R> output, MapperOutput<Projected<R>> tasks) {
        tasks.winners().values().forEach(task -> output.count(task.padded().worker(), task.result()));
        return tasks.winners().values().stream()
                .map(MapperOutput.Written::result)
                .toList();
    }

    private <R extends Serializable> JoinOutcome<R> checked(List<Projected<R>> results, SparkStages<?> stages) {
        check.run();
        return new JoinOutcome<>(
                results.stream().map(Projected::result).toList(),
                report(stages)
                        .withProjected(
                                results.stream().mapToLong(Projected::addedRows).sum()));
    }

    /** For a join whose mappers have no output. */
    private KeysFirst.Routed shuffled(Profile profile) {
        SinkFactory<Boolean> none = (attempt, memoryBytes) -> {
            throw new IllegalStateException("Only the mappers of a write can pad rows");
        };
        return shuffled(
                inputs.keysFirst(keysFirstMode, profile),
                profile,
                new MapperOutput<>(spark, none, runner.clock(), FinishedSplits.NONE));
    }

    /** Returns the tables of a join that shuffles both sides, after any stages that read their keys. */
    private KeysFirst.Routed shuffled(Optional<KeysFirst> keysFirst, Profile profile, MapperOutput<?> ofMappers) {
        JoinSpec withIds = inputs.withDictionaries();
        keysFirstPlan = keysFirst.map(KeysFirst::plan);
        return keysFirst
                .map(chosen -> chosen.run(withIds, profile, ofMappers))
                .orElseGet(() -> new KeysFirst.Routed(inputs.bothSides(withIds), profile));
    }

    private void runRounds(Profile ofAllRows, KeysFirst.Routed routed, Stages stages) {
        Rounds.run(planner(ofAllRows), routed.profile(), stages, accounting, routed.tables()::withoutPartner);
    }

    private <R extends Serializable> SparkStages<R> stages(RoutedTables tables, TaskOutput<R> taskOutput) {
        return stages(tables, taskOutput, DiscardSink.FACTORY);
    }

    private <R extends Serializable> SparkStages<R> stages(
            RoutedTables tables, TaskOutput<R> taskOutput, SinkFactory<?> rerunSinks) {
        return new SparkStages<>(
                runner,
                tables,
                new SparkStages.Setup<>(
                        taskOutput,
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
                keysFirstPlan
                        .map(plan -> plan.report(accounting.unroutedRows()))
                        .or(() -> streamPlan.map(plan -> plan.report(accounting.unroutedRows())))
                        .orElse(KeysFirstReport.NONE));
    }
}
