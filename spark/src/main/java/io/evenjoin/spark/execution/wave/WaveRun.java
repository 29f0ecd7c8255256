package io.evenjoin.spark.execution.wave;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.progress.FinishedKeys;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.round.KeyTracker;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.shuffle.Wave;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.spark.execution.ledger.FileLedger;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.ledger.Resumption;
import io.evenjoin.spark.execution.ledger.WrittenSplits;
import io.evenjoin.spark.execution.round.RoutedInput;
import io.evenjoin.spark.execution.round.SparkStages;
import io.evenjoin.spark.projection.ProjectionPlan.Projected;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Joins the keys that no earlier run has finished, in one wave or several, and tells a {@link Resumption} what it
 * finishes. Each wave scans both tables, and routes only its own keys.
 *
 * <pre>
 *   positions of the keys   [ earlier runs |    wave 1    |    wave 2    ]
 *                                           route, join    route, join
 *                                           free the disks
 * </pre>
 */
public final class WaveRun<R> implements SparkStages.KeyListener<Projected<R>> {
    private final RowAccounting accounting;
    private final Resumption<R> resumption;
    private final WrittenSplits<R> splits;
    private final WaveProgress progress;
    private final FileLedger<Projected<R>> ledger;
    private final List<FileLedger.Entry<Projected<R>>> tracked = new ArrayList<>();
    /** Those of earlier runs and waves. */
    private FinishedKeys finished;

    private long projectedRows;
    private int steps;

    /** Whether the present wave is one of several parts of a key, which only finish together. */
    private boolean isPart;

    public WaveRun(
            RowAccounting accounting,
            Resumption<R> resumption,
            MapperOutput<Projected<R>> ofMappers,
            FileLedger<Projected<R>> ledger,
            WaveProgress progress) {
        this.ledger = ledger;
        this.accounting = accounting;
        this.resumption = resumption;
        this.progress = progress;
        splits = new WrittenSplits<>(ofMappers, ledger, resumption);
        finished = resumption.earlierKeys();
    }

    public void run(List<Wave> waves, Planner planner, SparkStages<Projected<R>> stages) {
        RoutedInput input = stages.tables().input();
        if (resumption.mayRecord()) {
            stages.tell(this);
            progress.onUpdate(() -> {
                splits.addFinished();
                resumption.recordIfDue();
            });
        }
        for (int wave = 0; wave < waves.size(); wave++) {
            int number = wave;
            isPart = waves.get(wave).parts() > 1;
            progress.beginWave(wave, waves.size());
            if (wave > 0) {
                stages.tables().clear();
            }
            Rounds.run(planner, input.profile(), waves.get(wave), stages, accounting, () -> {
                List<UnroutedRows> unrouted = input.reconcile(accounting);
                if (number == 0) {

                    splits.addAll();
                }
                if (number == waves.size() - 1) {
                    requireAllRouted(planner.spec());
                }
                long rows = routed().left()
                        + routed().right()
                        - finished.rows().left()
                        - finished.rows().right();
                steps = isPart ? 1 : resumption.steps(rows, waves.size());
                return unrouted;
            });
            if (waves.get(wave).isLastPart()) {
                finished =
                        new FinishedKeys(finished.ranges().union(waves.get(wave).keys()), routed());
                add(ledger.takeUnrecorded(), () -> FinishedKeys.NONE);
            }
            resumption.recordIfDue();
        }
    }

    @Override
    public int steps() {
        return steps;
    }

    @Override
    public void won(KeyTracker tracker, Stages.Claimed attempt, FileLedger.Entry<Projected<R>> files) {
        if (isPart) {
            return;
        }
        tracked.add(files);
        List<Integer> complete = tracker.add(tracked.size() - 1, attempt);
        add(ledger.takeUnrecorded(complete.stream().map(tracked::get).toList()), tracker::finished);
    }

    private void add(List<FileLedger.Entry<Projected<R>>> files, Supplier<FinishedKeys> ofThisWave) {
        List<Projected<R>> more = files.stream().map(FileLedger.Entry::result).toList();
        projectedRows += more.stream().mapToLong(Projected::addedRows).sum();
        FinishedKeys before =
                new FinishedKeys(finished.ranges(), finished.rows().plus(RowCounts.NONE.withProjected(projectedRows)));
        resumption.addKeys(more.stream().map(Projected::result).toList(), () -> before.plus(ofThisWave.get()));
    }

    /** Checks that the rows which the last wave has left out are as many as the other waves and runs have routed. */
    private void requireAllRouted(JoinSpec spec) {
        for (Side side : Side.values()) {
            WrittenSplits.requireSame(
                    spec.dropsRepeats(side)
                            || side.of(routed().left(), routed().right()) == accounting.routableRows(side),
                    "keys in the " + side + " table");
        }
    }

    private RowCounts routed() {
        return resumption.earlierKeys().rows().plus(accounting.ofRoutedRows());
    }
}
