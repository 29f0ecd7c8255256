package io.evenjoin.benchmarks;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.BatchJoin;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.util.BitSet;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** A full join of two batches in memory, grouping included. The score is for each row of input. */
public class PairBenchmark extends KernelBenchmark {
    private static final int ROWS = 16_384;
    private static final PairFilter KEEP_ALL = candidates -> (int) candidates.rows();

    /** On each side. Under a filter every pair is listed, and without one a key with many pairs becomes a tile. */
    @Param({"1", "16", "256"})
    public int rowsPerKey;

    /** The filter keeps every pair. The band is {@code left.time < right.time}, which holds for half of them. */
    @Param({"none", "filter", "band"})
    public String condition;

    private JoinSpec spec;
    private Both<Batch> batches;

    @Setup
    public void generate() {
        Band before = new Band(List.of(new Band.Bound(Side.LEFT, new Both<>(Rows.TIME, Rows.TIME), true)));
        spec = new JoinSpec(
                JoinType.FULL,
                Both.of(side -> Rows.TYPES),
                Both.of(side -> Rows.key(Rows.NUMBER_KEY)),
                condition.equals("band") ? before : Band.NONE,
                condition.equals("filter"),
                new Tuning(1, 1 << 30, 4096, 4096, 64, 4),
                Packing.NONE,
                KeyHash.of(1));
        batches = Both.of(side -> Rows.of(side, ROWS, row -> row % (ROWS / rowsPerKey)));
    }

    @Benchmark
    @OperationsPerInvocation(2 * ROWS)
    public long enumerate() {
        OutputBatches output = BatchJoin.pairs(spec, KEEP_ALL, batches, Both.of(side -> new BitSet()));
        long pairs = 0;
        for (OutputBatch batch = output.next(); batch != null; batch = output.next()) {
            pairs += batch.rows();
        }
        return pairs;
    }
}
