package io.evenjoin.spark.execution.lineage;

import io.evenjoin.spark.shim.Determinism;
import io.evenjoin.spark.shim.MapOutputs;
import java.util.List;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.RDD;

/**
 * Watches the shuffles under a side that Spark calls indeterminate. Spark makes such a shuffle anew after any loss, and
 * would start the stage above it over, but our stages do not inherit that label. This takes its place where
 * {@link StaleShuffles} cannot see, as with a remote shuffle service.
 */
public final class IndeterminateShuffles {
    private final List<ShuffleDependency<?, ?, ?>> shuffles;
    private final List<List<Object>> lostBefore;

    public IndeterminateShuffles(RDD<?> side) {
        Lineage found = Lineage.of(side, rdd -> rdd.id() == side.id() || Determinism.mayDiffer(rdd), any -> true);
        shuffles = found.shuffles().stream()
                .filter(shuffle -> Determinism.mayDiffer(shuffle.rdd()))
                .toList();
        lostBefore = lost();
    }

    /** Whether one has lost an output since the watch began. */
    public boolean haveLostOutput() {
        return !lost().equals(lostBefore);
    }

    private List<List<Object>> lost() {
        return shuffles.stream().map(MapOutputs::lost).toList();
    }
}
