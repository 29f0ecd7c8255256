package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchDeserializer;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * The input of a mapper of the second pass, a frame at a time, so that it is neither held nor spilled. Its fetch comes
 * from {@link BucketCounts#blocksInOrder}, whose frames arrive in the same order in every run.
 *
 * <p>A side's rows are compared with the first pass's counts before its iterator ends. A mapper that has read other
 * rows therefore fails, and its output never counts.
 */
public final class StreamedFetch {
    public static final Comparator<Frame.Header> ORDER =
            Comparator.comparing(Frame.Header::side).thenComparing(Frame.Header.STABLE_ORDER);

    private final JoinSpec spec;
    private final Fetch fetch;
    private final Iterator<Frame> frames;
    private Frame.Header last;
    private Frame unread;

    public StreamedFetch(JoinSpec spec, Fetch fetch, Iterator<Frame> frames) {
        this.spec = spec;
        this.fetch = fetch;
        this.frames = frames;
    }

    /** Whether the fetch reads the first of two passes. */
    public static boolean reads(Fetch fetch) {
        return fetch.round() == 0;
    }

    /** Returns a side's rows. Read all the left ones first. Each batch is valid until the next is asked for. */
    public Iterator<Batch> batches(Side side) {
        BatchDeserializer deserializer =
                new BatchDeserializer(spec.dictionaries().on(side));
        return new Iterator<>() {
            private RowStats received = RowStats.NONE;

            @Override
            public boolean hasNext() {
                if (advance() && unread.header().side() == side) {
                    return true;
                }
                if (!received.equals(fetch.expected().on(side))) {
                    // A reader reports some damaged blocks only at the end of the fetch, and those are made again.
                    frames.forEachRemaining(skipped -> {});
                }
                fetch.require(side, received);
                return false;
            }

            @Override
            public Batch next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                Frame frame = unread;
                unread = null;
                received = received.plus(frame.header().stats());
                return deserializer.deserialize(frame.payload());
            }
        };
    }

    private boolean advance() {
        if (unread == null && frames.hasNext()) {
            unread = frames.next();
            if (last != null && ORDER.compare(last, unread.header()) >= 0) {
                throw new IllegalStateException("The frame " + unread.header() + " arrived after " + last);
            }
            last = unread.header();
        }
        return unread != null;
    }
}
