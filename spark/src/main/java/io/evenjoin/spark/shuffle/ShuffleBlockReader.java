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
 * Reads shuffle blocks with Spark's shuffle reader, and checks that each is whole. Spark takes a truncated block for the end of its
 * stream, and a corrupt one for a failure of the task, which reading it again would not mend. So every block has an end marker,
 * and a missing one is reported as a fetch failure: Spark then runs that mapper again.
 *
 * <pre>
 *   frame frame frame end | frame fr#me frame end | frame fra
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

    /** One mapper's frames, and then an end marker for each partition that it has used. The shuffle keeps their order in a partition. */
    public static Iterator<Frame> withEndMarkers(Iterator<Frame> frames, int mapper) {
        BitSet partitions = new BitSet();
        Supplier<Iterator<Frame>> recorded = () -> Iterators.map(frames, frame -> {
            partitions.set(frame.header().partition());
            return frame;
        });
        Supplier<Iterator<Frame>> markers = () -> partitions.stream()
                .mapToObj(partition -> Frame.endOfBlock(partition, mapper))
                .iterator();
        return Iterators.flatMap(List.of(recorded, markers).iterator(), Supplier::get);
    }

    /** The frames of the spans, in no fixed order and without the end markers. */
    static Iterator<Frame> read(ShuffleHandle shuffle, List<Span> spans, TaskContext task) {
        ShuffleBlockReader reader = new ShuffleBlockReader(shuffle, spans, task);
        return Iterators.flatMap(spans.iterator(), span -> reader.nextSpan().frames());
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

        Iterator<Frame> frames() {
            return Iterators.thenRun(
                    Iterators.flatMap(records, record -> unlessMarker(record._2())), this::requireAllEnded);
        }

        private Iterator<Frame> unlessMarker(Frame frame) {
            // Spark has counted the frame as one record.
            range.addRecordsRead(frame.header().rows() - 1L);
            if (frame.endsBlock() && frame.header().partition() == span.partition()) {
                awaited.remove(frame.header().mapper());
            }
            return frame.endsBlock()
                    ? Collections.emptyIterator()
                    : List.of(frame).iterator();
        }

        /** Checks for a kill first, because an interrupt also ends a stream early. */
        private void requireAllEnded() {
            TaskKill.throwIfKilled(task);
            awaited.forEach(mapper -> range.failFetch(
                    mapper,
                    "The output of mapper " + mapper + " for partition " + span.partition()
                            + " is truncated or corrupt"));
        }
    }
}
