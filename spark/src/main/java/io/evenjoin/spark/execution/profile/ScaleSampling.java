package io.evenjoin.spark.execution.profile;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.band.RankScale;
import io.evenjoin.spark.band.Ranks;
import io.evenjoin.spark.band.ValueSample;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;

/**
 * Fits the {@link RankScale} of a band on text, binary values or wide decimals, before the profile ranks any. One side's
 * values are enough: few of them lie between two splitters, so each row of the other side ties with few.
 */
final class ScaleSampling {
    private ScaleSampling() {}

    static boolean isNeeded(Both<SideLayout> layouts) {
        return !Ranks.scalesIn(layouts.right().computed()).isEmpty();
    }

    /** @param inputs of which at least one is not computed */
    static void run(StageRunner runner, Both<SideLayout> layouts, Both<JoinInput> inputs, Tuning tuning) {
        Side side = inputs.right().isComputed() ? Side.LEFT : Side.RIGHT;
        SideLayout layout = layouts.on(side);
        List<RankScale> scales = Ranks.scalesIn(layout.computed());
        if (scales.stream().allMatch(RankScale::isSettled)) {
            return;
        }
        List<Expression> ranked = Ranks.scaledIn(layout.computed());
        List<Attribute> columns = SideLayout.readBy(ranked, layout.scanned()).stream()
                .map(layout.scanned()::get)
                .toList();
        RDD<Batch> rows = inputs.on(side).scan(columns, Map.of(), tuning, Coverage.SAMPLE);
        int tasks = rows.getNumPartitions();
        RDD<ValueSample> samples = new MappedRdd<>(
                rows,
                (batches, context) ->
                        List.of(ValueSample.of(batches, columns, ranked, tasks)).iterator());
        List<byte[]> values = ValueSample.merge(
                runner.collect("profile", samples, Collections.nCopies(tasks, new TaskCost(1, 0, List.of()))));
        scales.forEach(scale -> scale.fit(values));
    }
}
