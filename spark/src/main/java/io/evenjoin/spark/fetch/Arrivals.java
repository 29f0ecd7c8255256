package io.evenjoin.spark.fetch;

import io.evenjoin.core.shuffle.Block;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.unsafe.Platform;

/** The blocks of some consignments, as they arrive. A late one keeps no other waiting. */
final class Arrivals implements Iterator<List<Block>> {
    private static final int MOST_AT_ONCE = 32;
    private static final long MOST_BYTES_UNDER_WAY = 48 << 20;
    private static final Duration POLL = Duration.ofMillis(100);
    /** An older trip gives up its place among those at once. */
    private static final Duration LATE = Duration.ofMillis(500);

    private final Courier courier;
    private final TaskContext task;
    private final ShuffleReadMetricsReporter metrics;
    private final Queue<Consignment> unsent;
    private final Set<UnderWay> underWay = new HashSet<>();
    private final BlockingQueue<UnderWay> ended = new LinkedBlockingQueue<>();

    private final class UnderWay {
        final Consignment consignment = unsent.remove();
        final long bytes = consignment.bytes();
        final Courier.Trip trip = courier.send(consignment.errand());
        private final long sinceNanos = System.nanoTime();

        Duration age() {
            return Duration.ofNanos(System.nanoTime() - sinceNanos);
        }
    }

    /** Sends the first errands at once. */
    Arrivals(Courier courier, List<Consignment> consignments, TaskContext task) {
        this.courier = courier;
        this.task = task;
        metrics = task.taskMetrics().createTempShuffleReadMetrics();
        unsent = new ArrayDeque<>(consignments);
        advance();
    }

    @Override
    public boolean hasNext() {
        return !unsent.isEmpty() || !underWay.isEmpty();
    }

    /** Spark tells a failed fetch and a killed task by their checked exceptions, so those are thrown unwrapped. */
    @Override
    public List<Block> next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        UnderWay arrived = null;
        try {
            arrived = await();
            return blocks(arrived.consignment, arrived.trip.blocks.get());
        } catch (ExecutionException | IOException e) {
            Platform.throwException(arrived.consignment.failure(e));
        } catch (InterruptedException e) {
            Platform.throwException(e);
        }
        throw new AssertionError("not reached");
    }

    private UnderWay await() throws InterruptedException {
        long startNanos = System.nanoTime();
        UnderWay arrived = null;
        while (arrived == null) {
            task.killTaskIfInterrupted();
            advance();
            arrived = ended.poll(POLL.toMillis(), TimeUnit.MILLISECONDS);
        }
        underWay.remove(arrived);
        metrics.incFetchWaitTime(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        return arrived;
    }

    private void advance() {
        int fresh = 0;
        long bytes = 0;
        for (UnderWay each : underWay) {
            Duration age = each.age();
            each.trip.nudge(age);
            fresh += age.compareTo(LATE) < 0 ? 1 : 0;
            bytes += each.bytes;
        }
        for (; !unsent.isEmpty() && fresh < MOST_AT_ONCE && bytes < MOST_BYTES_UNDER_WAY; fresh++) {
            UnderWay sent = new UnderWay();
            underWay.add(sent);
            bytes += sent.bytes;
            var unused = sent.trip.blocks.whenComplete((blocks, failure) -> ended.add(sent));
        }
    }

    private List<Block> blocks(Consignment consignment, byte[][] parcels) throws IOException {
        List<Block> blocks = new ArrayList<>();
        for (int i = 0; i < parcels.length; i++) {
            metrics.incRemoteBlocksFetched(1);
            metrics.incRemoteBytesRead(parcels[i].length);
            try (DataInputStream input = new DataInputStream(SparkEnv.get()
                    .serializerManager()
                    .wrapStream(consignment.parcels().get(i).id(), new ByteArrayInputStream(parcels[i])))) {
                while (true) {
                    blocks.add(Block.readFrom(input));
                    metrics.incRecordsRead(1);
                }
            } catch (EOFException noFurtherBlock) {
                // If it was cut short, the tally of the fetch shows that.
            }
        }
        if (!hasNext()) {
            task.taskMetrics().mergeShuffleReadMetrics();
        }
        return blocks;
    }
}
