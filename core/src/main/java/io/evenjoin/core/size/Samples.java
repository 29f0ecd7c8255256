package io.evenjoin.core.size;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.spec.JoinSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The rows that a prediction has drawn from the tables, on the driver. */
final class Samples {
    /** What one side of a sample should take in memory. It is thinned if it takes more than twice that. */
    static final long SIDE_BYTES = 8 << 20;

    private final JoinSpec spec;
    private final KeyIndex heavyKeys;
    private final Cluster cluster;
    private final Map<Draw, RowSample> taken = new HashMap<>();

    Samples(JoinSpec spec, KeyIndex heavyKeys, Cluster cluster) {
        this.spec = spec;
        this.heavyKeys = heavyKeys;
        this.cluster = cluster;
    }

    /** Scans both tables. */
    void take(String stage, Stream<Both<Draw>> wanted, long taskBytes) {
        List<Draw> draws = wanted.flatMap(both -> Stream.of(both.left(), both.right()))
                .distinct()
                .toList();
        List<Map<Draw, RowSample>> byTask = cluster.scan(stage, new Sampler(spec, heavyKeys, draws, taskBytes));
        for (Draw draw : draws) {
            List<RowSample> parts = byTask.stream()
                    .map(task -> task.get(draw))
                    .filter(Objects::nonNull)
                    .toList();
            double excess = (double) parts.stream().mapToLong(RowSample::bytes).sum() / (2 * SIDE_BYTES);
            taken.put(draw, RowSample.merge(spec.shapes().on(draw.side()), draw.rate() / Math.max(1, excess), parts));
        }
    }

    Both<RowSample> of(Both<Draw> draws) {
        return draws.map(taken::get);
    }
}
