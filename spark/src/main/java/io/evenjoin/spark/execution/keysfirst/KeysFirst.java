package io.evenjoin.spark.execution.keysfirst;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.KeysFirstPlan.Form;
import io.evenjoin.core.filter.KeysFirstPlanner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.round.RoutedTables;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.stage.StageRunner;
import io.evenjoin.spark.stage.TaskResults;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkContext;

/**
 * A join that learns from its keys which rows have no partner, and routes only the others.
 *
 * <pre>
 *            +--> the driver ---+--> filters, broadcast --+    +--> route 1: the rows that may have a partner
 *   keys ----+--> "filter" -----+                         +----+
 *            +--> "partners" ------> bits, shuffled ------+    +--> the output: the others, if they are padded
 * </pre>
 *
 * @param scanSpec has the dictionaries, and the tuning that decides the splits of all these scans
 */
public record KeysFirst(
        SparkContext spark,
        StageRunner runner,
        JoinSpec scanSpec,
        Operands operands,
        Both<JoinInput> inputs,
        KeysFirstPlan plan) {
    /** One task pads a whole split. With fewer, a worker that takes one over could get twice the average. */
    private static final int MIN_SPLITS_PER_WORKER = 4;

    /** @param profile that of the rows that the tables will route */
    public record Routed(RoutedTables tables, Profile profile) {}

    /**
     * Runs no stage. Both sides must be ones that evenjoin reads itself: Spark's readers of text formats may give other
     * rows if they are asked for fewer columns.
     */
    public static Optional<KeysFirst> plan(
            SparkContext spark,
            StageRunner runner,
            String mode,
            JoinSpec spec,
            Profile profile,
            Operands operands,
            Both<JoinInput> inputs) {

        Optional<KeysFirstPlan> chosen = mode.equals("never")
                ? Optional.empty()
                : planner(spark, spec, profile, inputs)
                        .flatMap(planner -> mode.equals("auto")
                                ? planner.best()
                                : planner.forced(Form.valueOf(mode.toUpperCase(Locale.ROOT))));
        return chosen.map(plan -> of(spark, runner, spec, operands, inputs, plan));
    }

    /** Returns nothing unless evenjoin reads both sides itself. */
    public static Optional<KeysFirstPlanner> planner(
            SparkContext spark, JoinSpec spec, Profile profile, Both<JoinInput> inputs) {
        Tuning tuning = spec.tuning();
        if (inputs.left().sizesByPartition(tuning).isEmpty()
                || inputs.right().sizesByPartition(tuning).isEmpty()) {
            return Optional.empty();
        }
        int splits = splitsToPad(tuning);
        // The splits of a filtered side have been evened out for the present tuning only.
        boolean hasSplits = splits == tuning.cores()
                || (!inputs.left().isFiltered() && !inputs.right().isFiltered());
        // A lazy join would scan its files again as its rows are read. Spark's overwrite may have deleted them by then.
        boolean mayPad = hasSplits && !spec.isLazy() && !spec.hasUnplannedOutput();
        return Optional.of(new KeysFirstPlanner(
                spec,
                profile,
                Both.of(side -> new KeysFirstPlanner.Input(
                        inputs.on(side).sizesByPartition(tuning).orElseThrow().stream()
                                .reduce(Volume.NONE, Volume::plus),
                        inputs.on(side).storedBytes(),
                        mayPad && (!inputs.on(side).readsShuffle() || (spec.defers() && splits == tuning.cores())),
                        inputs.on(side).rowBytes())),
                TaskResults.limitBytes(spark)));
    }

    public static KeysFirst of(
            SparkContext spark,
            StageRunner runner,
            JoinSpec spec,
            Operands operands,
            Both<JoinInput> inputs,
            KeysFirstPlan plan) {
        Tuning finer = spec.tuning().withCores(splitsToPad(spec.tuning()));
        return new KeysFirst(spark, runner, plan.pads(spec.type()) ? spec.with(finer) : spec, operands, inputs, plan);
    }

    private static int splitsToPad(Tuning tuning) {
        return Math.max(tuning.cores(), tuning.workers() == 1 ? 1 : MIN_SPLITS_PER_WORKER * tuning.workers());
    }

    /** Runs the stages that read the keys. */
    public Routed run(JoinSpec spec, Profile profile, MapperOutput<?> output) {
        Both<SideLayout> keys = operands.layouts().map(SideLayout::keysAndBand);
        JoinSpec plain = scanSpec.with(Both.of(side -> Map.of()));
        Side first = plan.lists(Side.LEFT) ? Side.LEFT : Side.RIGHT;
        KeyListing listing = new KeyListing(
                runner,
                plain,
                plan,
                keys.map(SideLayout::key),
                plan.lists(first.other())
                        ? InputScan.of(spark, inputs, keys, plain, Coverage.ALL)
                        : InputScan.of(first, inputs.on(first), keys.on(first), plain));
        PartnerSource source = switch (plan.form()) {
            case FILTER -> BroadcastFilters.of(spark, runner, plan, listing);
            case BITS -> ShuffledBits.of(runner, spec.tuning(), plan, listing);
        };
        TestedScan tested = new TestedScan(spark, scanSpec, operands.layouts(), inputs, plan, source, output);
        return new Routed(
                new RoutedTables(spark, runner, spec, operands, tested),
                plan.kept(profile, source.filters(), spec.tuning()));
    }
}
