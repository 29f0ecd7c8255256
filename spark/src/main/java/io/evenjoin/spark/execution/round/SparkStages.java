package io.evenjoin.spark.execution.round;

import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.round.KeyTracker;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.execution.ledger.FileLedger;
import io.evenjoin.spark.execution.ledger.FileLedger.Joined;
import io.evenjoin.spark.execution.output.DiscardSink;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.execution.task.SinkOutput;
import io.evenjoin.spark.execution.task.TaskOutput;
import io.evenjoin.spark.execution.task.TaskOutput.Attempt;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shuffle.MatchStore;
import io.evenjoin.spark.stage.ClaimingStage;
import io.evenjoin.spark.stage.ClaimingTask;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.apache.spark.metrics.source.Source;
import org.apache.spark.rdd.RDD;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the stages of core's rounds as Spark jobs, and enters the attempts that won in the ledger. */
public final class SparkStages<R extends Serializable> implements Stages, Stages.Claims {
    private static final Logger LOG = LoggerFactory.getLogger(SparkStages.class);

    private final StageRunner runner;
    private final RoutedTables tables;
    private final Setup<R> setup;

    private long shuffledBytes;
    private Optional<KeyListener<R>> keyListener = Optional.empty();

    /**
     * Whether the last stage finished any unit. If not, the next one skips no task, so that Spark's limit on failures
     * applies and the retries end.
     */
    private boolean advanced = true;

    /**
     * @param reportedMatchBytes see {@link MatchShuffle#reportedBytes}
     * @param rerunSinks see {@code MatchMapper}
     */
    public record Setup<R>(
            TaskOutput<R> taskOutput,
            FileLedger<R> ledger,
            DoubleConsumer expectedPairs,
            Supplier<List<HotKey>> hotKeys,
            long reportedMatchBytes,
            SinkFactory<?> rerunSinks) {}

    /** Follows the stage "join 1" while it runs. */
    public interface KeyListener<R> {
        /** See {@link Stages.Claims#recordedSteps}. */
        int steps();

        void won(KeyTracker tracker, Claimed attempt, FileLedger.Entry<R> files);
    }

    public SparkStages(StageRunner runner, RoutedTables tables, Setup<R> setup) {
        this.runner = runner;
        this.tables = tables;
        this.setup = setup;
    }

    @Override
    public ShuffleCounts routeInput(Routes routes) {
        return tables.routeInput(routes, claims().isPresent());
    }

    @Override
    public boolean hasBareMajority() {
        return runner.hasBareMajority();
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        return tables.routeAgain(routes, sources);
    }

    @Override
    public void expect(double pairs) {
        setup.expectedPairs().accept(pairs);
    }

    @Override
    public List<Finished> join(String stage, List<Task> tasks) {
        return run(stage, tasks, setup.taskOutput(), setup.ledger());
    }

    @Override
    public Optional<Claims> claims() {
        boolean takesClaims = runner.takesClaims()
                && setup.taskOutput().mayRepack()
                && !tables.spec().tuning().fixedOrder();
        return takesClaims ? Optional.of(this) : Optional.empty();
    }

    public void tell(KeyListener<R> listener) {
        keyListener = Optional.of(listener);
    }

    @Override
    public int recordedSteps() {
        return keyListener.map(KeyListener::steps).orElse(0);
    }

    @Override
    public List<Claimed> join(String stage, ClaimableUnits units, Optional<KeyTracker> tracker) {
        ClaimingTask<Attempt<R>> joining = setup.taskOutput().claiming(tables.work());
        long maxBytes = reportedBytesOfEach(units.units());
        MatchStore store = tables.matchStore();
        ClaimingTask<Attempt<R>> task = (claimed, context) -> {
            ClaimingTask.Result<Attempt<R>> ended = joining.run(claimed, context);
            return new ClaimingTask.Result<>(
                    ended.units(), ended.value().map(outcome -> store.keepAbove(maxBytes, outcome)));
        };
        FileLedger<R>.Page<Joined<R>> page = setup.ledger().newPage();
        List<Claimed> winners = new ArrayList<>();
        Consumer<ClaimingTask.Result<Attempt<R>>> won = winner -> {
            Claimed claimed = new Claimed(winner.units(), winner.value().finished());
            winners.add(claimed);
            Joined<R> files = enter(page, winner.units(), winner.value());
            tracker.ifPresent(keys -> keyListener.orElseThrow().won(keys, claimed, files));
        };
        runner.startClaims(
                        stage,
                        tables.atHomes(units),
                        new ClaimingStage.Tasks<>(
                                tables::tasks, task, tables.spec().tuning().cores(), won))
                .await();
        page.settle();
        return winners;
    }

    @Override
    public List<Finished> estimate(List<Task> tasks) {
        return run("estimate", tasks, new SinkOutput<>(DiscardSink.FACTORY), new FileLedger<>(discarded -> {}));
    }

    private <T> List<Finished> run(String stage, List<Task> tasks, TaskOutput<T> output, FileLedger<T> ledger) {
        MappedRdd<?, Attempt<T>> attempts =
                output.attempts(tables.tasks(tasks.stream().map(Task::units).toList()), tables.work());
        // After a worker is lost, skip the tasks that have not run, and let the round repack their units for all cores.
        // Otherwise a few cores would run them whole, while the other tasks' unfinished units waited.
        boolean repacks = advanced
                && output.mayRepack()
                && tasks.stream().anyMatch(task -> task.units().size() > 1);
        List<Optional<Attempt<T>>> winners = runner.startEvenly(
                        stage,
                        keepingMatches(attempts, tasks),
                        tasks.stream().map(Task::cost).toList(),
                        repacks)
                .await();
        FileLedger<T>.Page<Joined<T>> page = ledger.newPage();
        for (int task = 0; task < winners.size(); task++) {
            if (winners.get(task).isPresent()) {
                enter(page, List.of(task), winners.get(task).get());
            }
        }
        page.settle();
        advanced = winners.stream().anyMatch(Optional::isPresent);
        return winners.stream()
                .map(winner -> winner.map(Attempt::finished).orElse(Finished.NOTHING))
                .toList();
    }

    @Override
    public List<Gathered> gather(List<KeptMatches> kept, List<WorkUnit.Padding> paddings) {
        List<Gathered> gathered = new MatchShuffle(runner, tables).gather(kept, paddings, setup.rerunSinks());
        tables.removeKeptMatches();
        return gathered;
    }

    private <T> Joined<T> enter(FileLedger<T>.Page<Joined<T>> page, List<Integer> pieces, Attempt<T> winner) {
        Joined<T> files = new Joined<>(pieces, winner.finished().worker(), winner.result());
        page.offer(files);
        shuffledBytes += winner.fetchedBytes();
        return files;
    }

    /** Gives each unit that reports matches an equal part of what the driver takes. Any that has more keeps them all. */
    private long reportedBytesOfEach(List<Task> tasks) {
        long reporting = tasks.stream()
                .flatMap(task -> task.units().stream())
                .filter(unit -> unit.reportsMatches(tables.spec().type()))
                .count();
        return setup.reportedMatchBytes() / Math.max(1, reporting);
    }

    private <T> RDD<Attempt<T>> keepingMatches(RDD<Attempt<T>> attempts, List<Task> tasks) {
        long maxBytes = reportedBytesOfEach(tasks);
        MatchStore store = tables.matchStore();
        return new MappedRdd<>(
                attempts,
                (ended, context) ->
                        Iterators.map(ended, attempt -> attempt.map(outcome -> store.keepAbove(maxBytes, outcome))));
    }

    public RoutedTables tables() {
        return tables;
    }

    public long shuffledBytes() {
        return shuffledBytes;
    }

    /** Logs counts only, because the values of keys may be sensitive. */
    @Override
    public void planned(List<Task> tasks) {
        int round = tables.rounds();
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
                        .filter(unit -> unit instanceof WorkUnit.Chunks || unit instanceof WorkUnit.Packed)
                        .count());
    }
}
