package io.evenjoin.spark.execution.plan;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.KeysFirstPlan.Form;
import io.evenjoin.core.filter.KeysFirstPlanner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.core.stream.StreamPlanner;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.side.SideCopy;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.stage.TaskResults;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Chooses the {@link JoinPlan} by cost, unless a setting forces one. It runs no stage.
 *
 * <p>A join routes all its rows unless evenjoin reads both sides itself, or has copied them. Spark's readers of text
 * formats may give other rows if they are asked for fewer columns.
 */
public final class JoinPlanner {
    /** One task pads a whole split. With fewer, a worker that takes one over could get twice the average. */
    private static final int MIN_SPLITS_PER_WORKER = 4;

    private final SparkContext spark;
    private final JoinSpec spec;
    private final Supplier<Both<JoinInput>> inputs;
    private final IntSupplier liveWorkers;
    private final KeysFirstMode keysFirst;
    private final TableMode table;

    /** The values of {@link Setting#KEYS_FIRST}. */
    private enum KeysFirstMode {
        AUTO,
        NEVER,
        FILTER,
        BITS
    }

    /** The values of {@link Setting#SHARED_TABLE}. */
    private enum TableMode {
        AUTO,
        NEVER,
        LEFT,
        RIGHT
    }

    /**
     * @param inputs as they are after the profile
     * @param recordsKeys whether every finished key must be recorded, which needs the keys to be routed
     */
    public JoinPlanner(
            SparkContext spark,
            SQLConf conf,
            JoinSpec spec,
            Supplier<Both<JoinInput>> inputs,
            IntSupplier liveWorkers,
            boolean recordsKeys) {
        this.spark = spark;
        this.spec = spec;
        this.inputs = inputs;
        this.liveWorkers = liveWorkers;
        keysFirst = KeysFirstMode.valueOf(Setting.KEYS_FIRST
                .choice(conf, "auto", "never", "filter", "bits")
                .toUpperCase(Locale.ROOT));
        TableMode wanted = TableMode.valueOf(Setting.SHARED_TABLE
                .choice(conf, "auto", "never", "left", "right")
                .toUpperCase(Locale.ROOT));
        boolean needsShuffle = keysFirst == KeysFirstMode.FILTER || keysFirst == KeysFirstMode.BITS || recordsKeys;
        table = wanted == TableMode.AUTO && needsShuffle ? TableMode.NEVER : wanted;
    }

    /** The cheapest plan. If it streams, its table may yet prove too large, and {@link #withoutTable} is the next best. */
    public JoinPlan best(Profile profile) {
        return streamed(profile, (planner, shuffle) -> switch (table) {
                    case NEVER -> Optional.empty();
                    case AUTO ->
                        planner.best(shuffle, side -> inputs.get().on(side).sampleWidth())
                                .filter(this::isCheapToReadAgain);
                    case LEFT -> planner.forced(Side.LEFT).filter(this::isCheapToReadAgain);
                    case RIGHT -> planner.forced(Side.RIGHT).filter(this::isCheapToReadAgain);
                })
                .orElseGet(() -> withoutTable(profile));
    }

    public JoinPlan withoutTable(Profile profile) {
        return testedOrWhole(shufflePlanner(profile).flatMap(planner -> switch (keysFirst) {
            case NEVER -> Optional.empty();
            case AUTO -> planner.best();
            case FILTER -> planner.forced(Form.FILTER);
            case BITS -> planner.forced(Form.BITS);
        }));
    }

    /** The plan under which an earlier run has done this work, unless the inputs no longer allow it. */
    public Optional<JoinPlan> of(FinishedWork earlier, Profile profile) {
        return earlier.stream().isPresent()
                ? streamed(profile, (planner, shuffle) -> earlier.stream())
                : Optional.of(testedOrWhole(earlier.keysFirst()));
    }

    /** The fewest splits of a scan whose tasks pad rows. */
    public static int splitsToPad(Tuning tuning) {
        return Math.max(tuning.cores(), tuning.workers() == 1 ? 1 : MIN_SPLITS_PER_WORKER * tuning.workers());
    }

    private static JoinPlan testedOrWhole(Optional<KeysFirstPlan> test) {
        return test.isPresent() ? new JoinPlan.Tested(test.get()) : new JoinPlan.Shuffled();
    }

    private Optional<JoinPlan> streamed(
            Profile profile, BiFunction<StreamPlanner, KeysFirstPlanner, Optional<StreamPlan>> choice) {
        int workers = Math.max(spec.tuning().workers(), liveWorkers.getAsInt());
        return shufflePlanner(profile).flatMap(shuffle -> {
            StreamPlanner planner = new StreamPlanner(spec, profile, shuffle.inputs(), workers);
            return choice.apply(planner, shuffle)
                    .map(plan -> new JoinPlan.Streamed(plan, planner.routed(plan), workers));
        });
    }

    private boolean isCheapToReadAgain(StreamPlan plan) {
        JoinInput built = inputs.get().on(plan.built());
        return !built.readsShuffle() || built instanceof SideCopy;
    }

    private Optional<KeysFirstPlanner> shufflePlanner(Profile profile) {
        Both<JoinInput> sides = inputs.get();
        Tuning tuning = spec.tuning();
        if (sides.left().sizesByPartition(tuning).isEmpty()
                || sides.right().sizesByPartition(tuning).isEmpty()) {
            return Optional.empty();
        }
        int splits = splitsToPad(tuning);
        // The splits of a filtered side have been evened out for the present tuning only.
        boolean hasSplits = splits == tuning.cores()
                || (!sides.left().isFiltered() && !sides.right().isFiltered());
        // A lazy join would scan its files again as its rows are read. Spark's overwrite may have deleted them by then.
        boolean mayPad = hasSplits && !spec.isLazy() && !spec.hasUnplannedOutput();
        return Optional.of(new KeysFirstPlanner(
                spec,
                profile,
                sides.map(side -> new KeysFirstPlanner.Input(
                        side.sizesByPartition(tuning).orElseThrow().stream().reduce(Volume.NONE, Volume::plus),
                        side.storedBytes(),
                        mayPad && (!side.readsShuffle() || (spec.defers() && splits == tuning.cores())),
                        side.rowBytes())),
                TaskResults.limitBytes(spark)));
    }
}
