package io.evenjoin.core.plan;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.shuffle.Tally;
import io.evenjoin.core.spec.JoinSpec;
import java.util.List;
import java.util.stream.IntStream;

/** Makes a task of each bucket that has rows, and says which keys are too heavy for it. */
public record Buckets(JoinSpec spec, Limits limits, ShuffleCounts counts) {
    public List<Task> tasks() {
        List<Fetch> buckets = IntStream.range(0, counts.routes().buckets())
                .mapToObj(counts::bucket)
                .toList();
        double maxKeyPairs = maxKeyPairs(buckets);
        return buckets.stream()
                .filter(fetch -> fetch.rows() > 0)
                .map(fetch -> Task.of(new TilePlan.Bucket(fetch, maxKeyPairs, List.of()), fetch.volume(), List.of()))
                .toList();
    }

    private double maxKeyPairs(List<Fetch> buckets) {
        if (spec.packing().folded()) {
            // A fold's tasks may run again long after this round, and what a bucket passes on depends on its memory.
            // A missed key costs a fold only its rows.
            return Double.POSITIVE_INFINITY;
        }
        boolean emitsProducts = !spec.conditional() && !spec.packing().exists();
        double pairs = emitsProducts
                ? BucketPairs.atLeast(buckets.stream()
                        .map(fetch -> fetch.expected().map(Tally::rows))
                        .toList())
                : 0;
        return limits.bucketKeyPairs(pairs / spec.tuning().cores());
    }
}
