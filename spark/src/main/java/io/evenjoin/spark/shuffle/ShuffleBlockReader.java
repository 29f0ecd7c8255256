package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.Homes;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.shim.ShuffleRange;
import io.evenjoin.spark.shim.TaskKill;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.ShuffleHandle;
import scala.Product2;

/**
 * Reads shuffle blocks with Spark's shuffle reader, and checks that each is whole. Spark takes a truncated block for
 * the end of its stream, and a corrupt one for a failure of the task, which reading it again would not mend. So every
 * block has an end marker with the number of its frames. If any of those is missing, that is reported as a fetch
 * failure, and Spark runs that mapper again.
 *
 * <pre>
 *   frame frame frame end | frame fr#me frame end | frame fra
 *   whole                   stops at the damage     stops short
 * </pre>
 *
 * A block that gives no frame at all may be whole: when Spark merges a mapper's spills as streams, as it must to encrypt
 * them, it writes a header for each partition without rows too. Such a block counts as damaged unless the fetch has all
 * the rows that its mappers reported.
 *
 * <p>A reader serves all the fetches of a task, and reads ahead. Spark's client receives in the background once a span is
 * opened, so the next unit's blocks arrive while the task joins this one, with no thread of ours.
 */
final class ShuffleBlockReader implements Shuffle.Reader {
    private static final int MAX_OPEN_SPANS = 8;

    private final ShuffleHandle shuffle;
    private final Homes homes;
    private final TaskContext task;
    private final long maxBytesInFlight =
            SparkEnv.get().conf().getSizeAsMb("spark.reducer.maxSizeInFlight", "48m") << 20;
    private final Queue<Fetch> unread;
    private final Queue<SpanReader> unopened = new ArrayDeque<>();
    private final Queue<SpanReader> open = new ArrayDeque<>();

    ShuffleBlockReader(ShuffleHandle shuffle, Homes homes, List<Fetch> fetches, TaskContext task) {
        this.homes = homes;
        this.shuffle = shuffle;
        this.task = task;
        unread = new ArrayDeque<>(fetches);
        fetches.forEach(fetch -> fetch.spans().forEach(span -> unopened.add(new SpanReader(span))));
    }

    /** One mapper's frames, and then an end marker for each partition that it has used. */
    static Iterator<Frame> withEndMarkers(Iterator<Frame> frames, int mapper) {
        Map<Integer, int[]> countByPartition = new HashMap<>();
        Supplier<Iterator<Frame>> recorded = () -> Iterators.map(frames, frame -> {
            countByPartition.computeIfAbsent(frame.header().partition(), any -> new int[1])[0]++;
            return frame;
        });
        Supplier<Iterator<Frame>> markers = () -> Iterators.map(
                countByPartition.entrySet().iterator(),
                count -> Frame.endOfBlock(count.getKey(), mapper, count.getValue()[0]));
        return Iterators.flatMap(List.of(recorded, markers).iterator(), Supplier::get);
    }

    @Override
    public Iterator<Frame> next() {
        Fetch fetch = unread.remove();
        Receipt receipt = new Receipt();
        return Iterators.thenRun(
                Iterators.flatMap(fetch.spans().iterator(), span -> {
                    if (open.isEmpty()) {
                        open.add(unopened.remove().start());
                    }
                    openAhead();
                    return open.remove().frames(receipt);
                }),
                () -> {
                    receipt.requireComplete(fetch);
                    openAhead();
                });
    }

    /**
     * Opens spans up to Spark's limit on a reader's bytes in flight. A single larger one keeps to that limit by itself.
     */
    @Override
    public void openAhead() {
        try {
            while (!unopened.isEmpty() && open.size() < MAX_OPEN_SPANS) {
                long bytes =
                        open.stream().mapToLong(span -> span.range().bytes()).sum();
                if (!open.isEmpty() && bytes + unopened.element().range().bytes() > maxBytesInFlight) {
                    return;
                }
                open.add(unopened.element().start());
                unopened.remove();
            }
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            // Lost blocks fail the unit that needs them, and not the one before it.
            if (!ShuffleRange.isFetchFailure(failure)) {
                throw failure;
            }
        }
    }

    private final class SpanReader {

        private final Span span;

        /** For each mapper that has sent anything, its frames so far, less the number in its end marker. */
        private final Map<Integer, Long> surplusByMapper = new HashMap<>();

        private ShuffleRange<Frame> range;

        /** The mappers whose end marker has not come yet. */
        private Set<Integer> awaited;

        private Iterator<Product2<Integer, Frame>> records;

        SpanReader(Span span) {
            this.span = span;
        }

        ShuffleRange<Frame> range() {
            if (range == null) {
                range = new ShuffleRange<>(
                        shuffle, homes.placeOf(span.partition()), span.fromMapper(), span.toMapper());
            }
            return range;
        }

        SpanReader start() {
            awaited = new HashSet<>(range().mappers());
            List<Span> requests = MapStage.isShuffleRemote() ? RemoteRequests.of(span, range, shuffle) : List.of(span);
            records = range.read(requests, task);
            return this;
        }

        Iterator<Frame> frames(Receipt receipt) {
            return Iterators.thenRun(
                    Iterators.flatMap(records, record -> unlessMarker(record._2(), receipt)),
                    () -> requireAllEnded(receipt));
        }

        private Iterator<Frame> unlessMarker(Frame frame, Receipt receipt) {
            if (frame.header().mapper() < span.fromMapper() || frame.header().mapper() >= span.toMapper()) {
                range.addRecordsRead(-1);
                return Collections.emptyIterator();
            }
            // Spark has counted the frame as one record.
            range.addRecordsRead(frame.header().rows() - 1L);
            receipt.rows += frame.header().rows();
            surplusByMapper.merge(
                    frame.header().mapper(), frame.endsBlock() ? -frame.header().firstRow() : 1, Long::sum);
            if (frame.endsBlock() && frame.header().partition() == span.partition()) {
                awaited.remove(frame.header().mapper());
            }
            return frame.endsBlock()
                    ? Collections.emptyIterator()
                    : List.of(frame).iterator();
        }

        /** Checks for a kill first, because an interrupt also ends a stream early. */
        private void requireAllEnded(Receipt receipt) {
            TaskKill.throwIfKilled(task);
            surplusByMapper.forEach((mapper, surplus) -> {
                if (surplus != 0) {
                    awaited.add(mapper);
                }
            });
            for (int mapper : awaited) {
                Block block = new Block(range, span.partition(), mapper);
                if (surplusByMapper.containsKey(mapper)) {
                    block.fail();
                } else if (receipt.suspect == null || block.bytes() > receipt.suspect.bytes()) {
                    receipt.suspect = block;
                }
            }
        }
    }

    private record Block(ShuffleRange<Frame> range, int partition, int mapper) {
        long bytes() {
            return range.bytes(mapper);
        }

        void fail() {
            range.failFetch(
                    mapper,
                    "The output of mapper " + mapper + " for partition " + partition + " is truncated or corrupt");
        }
    }

    /** What has arrived of one fetch. */
    private static final class Receipt {
        private long rows;

        /** The largest block that gave no frame, or null. */
        private Block suspect;

        /** A fetch that expects no rows is one whose rows were not counted. */
        void requireComplete(Fetch fetch) {
            if (suspect != null && (fetch.rows() == 0 || rows < fetch.rows())) {
                suspect.fail();
            }
        }
    }
}
