package io.evenjoin.core.size;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.spec.JoinSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Collects the scan tasks' samples on the driver, and merges them. */
final class SampleCollector {
    /** The intended size of one side of a sample. It is thinned if it takes more than twice that. */
    static final long SIDE_BYTES = 8 << 20;

    private final JoinSpec spec;
    private final KeyIndex frequentKeys;
    private final SampleStages stages;
    private final Map<SampleRequest, RowSample> taken = new HashMap<>();

    SampleCollector(JoinSpec spec, KeyIndex frequentKeys, SampleStages stages) {
        this.spec = spec;
        this.frequentKeys = frequentKeys;
        this.stages = stages;
    }

    /** Scans both tables for the requested samples. */
    void take(String stage, Stream<Both<SampleRequest>> wanted, long taskBytes) {
        List<SampleRequest> requests = wanted.flatMap(both -> Stream.of(both.left(), both.right()))
                .distinct()
                .toList();
        List<Map<SampleRequest, RowSample>> byTask =
                stages.scan(stage, new RowSampler(spec, frequentKeys, requests, taskBytes));
        for (SampleRequest request : requests) {
            List<RowSample> parts = byTask.stream()
                    .map(task -> task.get(request))
                    .filter(Objects::nonNull)
                    .toList();
            double excess = (double) parts.stream().mapToLong(RowSample::bytes).sum() / (2 * SIDE_BYTES);
            taken.put(
                    request,
                    RowSample.merge(
                            spec.columnTypes().on(request.side()), request.rate() / Math.max(1, excess), parts));
        }
    }

    Both<RowSample> of(Both<SampleRequest> requests) {
        return requests.map(taken::get);
    }
}
