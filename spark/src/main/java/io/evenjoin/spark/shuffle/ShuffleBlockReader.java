package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.ShuffleRange;
import io.evenjoin.spark.shim.TaskKill;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.ShuffleHandle;
import scala.Product2;

/**
 * Reads parcels with Spark's shuffle reader, and checks that each is whole. Spark takes a truncated block for the end of its
 * stream, and a corrupt one for a failure of the task, which reading it again would not mend. So every parcel has an end marker,
 * and one that is missing is reported as a failed fetch: Spark then runs that mapper again.
 *
 * <pre>
 *   block block block end | block bl#ck block end | block blo
 *   whole                   stops at the damage     stops short
 * </pre>
 */
public final class ShuffleBlockReader {
    private static final int MAX_OPEN_SPANS = 8;

    private final ShuffleHandle shuffle;
    private final TaskContext task;
    private final Queue<Span> unopened;
    private final Queue<OpenSpan> open = new ArrayDeque<>();

    private ShuffleBlockReader(ShuffleHandle shuffle, List<Span> spans, TaskContext task) {
        this.shuffle = shuffle;
        this.task = task;
        unopened = new ArrayDeque<>(spans);
    }

    /** One mapper's blocks, and then an end marker for each slot that it has used. The shuffle keeps their order in a slot. */
    public static Iterator<Frame> withEndMarkers(Iterator<Frame> blocks, int mapper) {
        BitSet slots = new BitSet();
        Supplier<Iterator<Frame>> noted = () -> Iterators.map(blocks, block -> {
            slots.set(block.header().partition());
            return block;
        });
        Supplier<Iterator<Frame>> markers = () ->
                slots.stream().mapToObj(slot -> Frame.endOfBlock(slot, mapper)).iterator();
        return Iterators.flatMap(List.of(noted, markers).iterator(), Supplier::get);
    }

    /** The blocks of the spans, in no fixed order and without the end markers. */
    static Iterator<Frame> read(ShuffleHandle shuffle, List<Span> spans, TaskContext task) {
        ShuffleBlockReader reader = new ShuffleBlockReader(shuffle, spans, task);
        return Iterators.flatMap(spans.iterator(), span -> reader.nextSpan().blocks());
    }

    /** Small spans are fetched side by side, up to Spark's limit on a reader's bytes in flight, so that their waits overlap. */
    private OpenSpan nextSpan() {
        long limit = SparkEnv.get().conf().getSizeAsMb("spark.reducer.maxSizeInFlight", "48m") << 20;
        long bytes = open.stream().mapToLong(span -> span.range.bytes()).sum();
        while (!unopened.isEmpty() && open.size() < MAX_OPEN_SPANS) {
            OpenSpan span = new OpenSpan(unopened.element());
            bytes += span.range.bytes();
            if (!open.isEmpty() && bytes > limit) {
                break;
            }
            unopened.remove();
            open.add(span.start());
        }
        return open.remove();
    }

    private final class OpenSpan {
        private final Span span;
        private final ShuffleRange<Frame> range;

        /** The mappers whose end marker has not come yet. */
        private final Set<Integer> awaited;

        private Iterator<Product2<Integer, Frame>> records;

        OpenSpan(Span span) {
            this.span = span;
            range = new ShuffleRange<>(shuffle, span.partition(), span.fromMapper(), span.toMapper());
            awaited = new HashSet<>(range.mappers());
        }

        OpenSpan start() {
            records = range.read(task);
            return this;
        }

        Iterator<Frame> blocks() {
            return Iterators.thenRun(
                    Iterators.flatMap(records, record -> unlessMarker(record._2())), this::requireAllEnded);
        }

        private Iterator<Frame> unlessMarker(Frame block) {
            range.addRecordsRead(block.header().rows() - 1L);
            if (block.endsBlock() && block.header().partition() == span.partition()) {
                awaited.remove(block.header().mapper());
            }
            return block.endsBlock()
                    ? Collections.emptyIterator()
                    : List.of(block).iterator();
        }

        /** An interrupt also ends a stream, and is nobody's damage. */
        private void requireAllEnded() {
            TaskKill.throwIfKilled(task);
            awaited.forEach(mapper -> range.failFetch(
                    mapper,
                    "The output of mapper " + mapper + " for partition " + span.partition()
                            + " is truncated or corrupt"));
        }
    }
}
