package io.evenjoin.spark.execution.keysfirst;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.plan.JoinPlanner;
import io.evenjoin.spark.execution.round.RoutedInput;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.stage.StageRunner;
import java.util.Map;
import org.apache.spark.SparkContext;

/**
 * A join that learns from its keys which rows have no partner, and routes only the others.
 *
 * <pre>
 *            +--> the driver ---+--> filters, broadcast --+    +--> route 1: the rows that may have a partner
 *   keys ----+--> "filter" -----+                         +----+
 *            +--> "partners" ------> bits, shuffled ------+    +--> the output: the others, if they are padded
 * </pre>
 */
public final class KeysFirst {
    private KeysFirst() {}

    /**
     * Runs the stages that read the keys.
     *
     * @param spec has the dictionaries
     */
    public static RoutedInput open(
            StageRunner runner,
            JoinSpec spec,
            Operands operands,
            Both<JoinInput> inputs,
            KeysFirstPlan plan,
            Profile profile,
            MapperOutput<?> output) {
        SparkContext spark = runner.spark();
        // Its tuning decides the splits of all these scans.
        JoinSpec scanSpec = plan.pads(spec.type())
                ? spec.with(spec.tuning().withCores(JoinPlanner.splitsToPad(spec.tuning())))
                : spec;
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
            case BITS -> new ShuffledBits(runner, spec.tuning(), plan, listing);
        };
        Profile kept = plan.kept(profile, source.filters(), spec.tuning());
        return new TestedScan(spark, scanSpec, operands.layouts(), inputs, plan, source, output, kept);
    }
}
