package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.spark.shim.ShuffleRange;
import java.util.List;
import org.apache.spark.shuffle.ShuffleHandle;

/**
 * How to ask a remote shuffle service for a span. It keeps a partition in files that all mappers share. Celeborn must sort
 * those to serve any range of mappers but the open one, and its integrity check refuses ranges that overlap without being
 * equal. So a reader takes the whole partition, and drops the frames of other mappers. Only if that would waste much does
 * it ask for ranges, which then have one mapper each and so cannot overlap.
 */
final class RemoteRequests {
    /** A whole partition is read for a span that has at least one part in so many of its bytes. */
    private static final int LEAST_PART = 4;

    /** A request takes about as long as reading this much. */
    private static final long REQUEST_BYTES = 256 << 10;

    private RemoteRequests() {}

    static List<Span> of(Span span, ShuffleRange<?> blocks, ShuffleHandle shuffle) {
        int partition = span.partition();
        long wholeBytes = new ShuffleRange<>(shuffle, partition, 0, Integer.MAX_VALUE).bytes();
        if (wholeBytes
                <= LEAST_PART * blocks.bytes()
                        + REQUEST_BYTES * blocks.mappers().size()) {
            return List.of(new Span(partition, 0, Integer.MAX_VALUE));
        }
        return blocks.mappers().stream()
                .sorted()
                .map(mapper -> new Span(partition, mapper, mapper + 1))
                .toList();
    }
}
