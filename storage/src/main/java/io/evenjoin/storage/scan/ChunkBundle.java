package io.evenjoin.storage.scan;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.hadoop.util.functional.FutureIO;

/**
 * Column chunks that are fetched together. Neighbours share a request. A chunk that is too large to hold is fetched in
 * steps, each of which replaces the one before.
 */
final class ChunkBundle {
    /** A connection carries about this much in the time that another request would take to begin, on a store that throttles. */
    private static final long MAX_GAP_BYTES = 8 << 20;

    /** A long span is cut into equal requests of about this size, so that several connections carry it. */
    private static final long REQUEST_BYTES = 32 << 20;

    private final FileBytes file;
    private final List<ByteSpan> chunks = new ArrayList<>();
    private final ToLongFunction<ByteSpan> stepBytes;
    private final long allGapsBytes;

    /** By their starts. They do not overlap. */
    private final NavigableMap<Long, Request> requests = new TreeMap<>();

    private long heldBytes;

    private record Request(ByteSpan span, CompletableFuture<ByteBuffer> bytes) {}

    /**
     * @param stepBytes how much of a chunk may be held at a time
     * @param allGapsBytes how much may be fetched besides, between the chunks
     */
    ChunkBundle(FileBytes file, List<ByteSpan> spans, ToLongFunction<ByteSpan> stepBytes, long allGapsBytes) {
        this.file = file;
        this.stepBytes = stepBytes;
        this.allGapsBytes = allGapsBytes;
        // Two columns may be read from one chunk.
        spans.stream().sorted(Comparator.comparingLong(ByteSpan::start)).forEachOrdered(span -> {
            if (chunks.isEmpty() || chunks.get(chunks.size() - 1).end() <= span.start()) {
                chunks.add(span);
            }
        });
    }

    /** Sorts the spans, and joins those that overlap or are close, up to a length. */
    static List<ByteSpan> joined(List<ByteSpan> spans, long maxBytes) {
        List<ByteSpan> joined = new ArrayList<>();
        spans.stream().sorted(Comparator.comparingLong(ByteSpan::start)).forEachOrdered(span -> {
            ByteSpan last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
            if (last != null && span.start() - last.end() <= MAX_GAP_BYTES && span.end() - last.start() <= maxBytes) {
                joined.set(joined.size() - 1, new ByteSpan(last.start(), Math.max(last.end(), span.end())));
            } else {
                joined.add(span);
            }
        });
        return joined;
    }

    /** Starts its first requests, unless it has done so. */
    void fetch() throws IOException {
        if (requests.isEmpty() && !chunks.isEmpty()) {
            request(firstSpans());
        }
    }

    /** Reads bytes that lie within one of its chunks. */
    void read(ByteSpan chunk, long position, byte[] target, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            long next = position + done;
            Request request = requestAt(next, chunk);
            ByteBuffer bytes = FutureIO.awaitFuture(request.bytes());
            int count = (int) Math.min(length - done, request.span().end() - next);
            bytes.get(bytes.position() + (int) (next - request.span().start()), target, offset + done, count);
            done += count;
        }
    }

    /** Reads any bytes that one of its requests has brought, also between its chunks. Returns false if none has. */
    boolean readIfHeld(long position, byte[] target, int offset, int length) throws IOException {
        Map.Entry<Long, Request> before = requests.floorEntry(position);
        if (before == null || position + length > before.getValue().span().end()) {
            return false;
        }
        read(before.getValue().span(), position, target, offset, length);
        return true;
    }

    long heldBytes() {
        return heldBytes;
    }

    void release() {
        drop(requests);
    }

    private Request requestAt(long position, ByteSpan chunk) throws IOException {
        Map.Entry<Long, Request> before = requests.floorEntry(position);
        if (before != null && before.getValue().span().contains(position)) {
            return before.getValue();
        }
        drop(requests.subMap(chunk.start(), chunk.end()));
        request(List.of(new ByteSpan(position, chunk.end()).first(stepBytes.applyAsLong(chunk))));
        return requests.get(position);
    }

    /** The whole chunks, joined across the narrowest gaps, and the first step of each other chunk. */
    private List<ByteSpan> firstSpans() {
        List<ByteSpan> spans = new ArrayList<>();
        long gapBytesLeft = allGapsBytes;
        long widestGap = widestGap();
        boolean lastIsWhole = false;
        for (ByteSpan chunk : chunks) {
            ByteSpan span = chunk.first(stepBytes.applyAsLong(chunk));
            boolean isWhole = span.equals(chunk);
            int last = spans.size() - 1;
            long gap = isWhole && lastIsWhole ? span.start() - spans.get(last).end() : Long.MAX_VALUE;
            if (gap <= Math.min(widestGap, gapBytesLeft)) {
                gapBytesLeft -= gap;
                spans.set(last, new ByteSpan(spans.get(last).start(), span.end()));
            } else {
                spans.add(span);
            }
            lastIsWhole = isWhole;
        }
        return spans;
    }

    /** The widest gap that fits in the allowance together with all narrower ones. */
    private long widestGap() {
        long[] gaps = IntStream.range(1, chunks.size())
                .mapToLong(
                        next -> chunks.get(next).start() - chunks.get(next - 1).end())
                .filter(gap -> gap <= MAX_GAP_BYTES)
                .sorted()
                .toArray();
        int count = 0;
        for (long left = allGapsBytes; count < gaps.length && gaps[count] <= left; count++) {
            left -= gaps[count];
        }
        return count == 0 ? 0 : gaps[count - 1];
    }

    private void request(List<ByteSpan> spans) throws IOException {
        List<ByteSpan> pieces = new ArrayList<>();
        for (ByteSpan span : spans) {
            long step = 1 + span.length() / Math.max(1, Math.round((double) span.length() / REQUEST_BYTES));
            for (long start = span.start(); start < span.end(); start += step) {
                pieces.add(new ByteSpan(start, span.end()).first(step));
            }
        }
        List<CompletableFuture<ByteBuffer>> answers = file.fetch(pieces);
        for (int i = 0; i < pieces.size(); i++) {
            requests.put(pieces.get(i).start(), new Request(pieces.get(i), answers.get(i)));
            heldBytes += pieces.get(i).length();
        }
    }

    /** A request that still waits for a thread is not sent. */
    private void drop(Map<Long, Request> some) {
        for (Request request : some.values()) {
            request.bytes().cancel(false);
            heldBytes -= request.span().length();
        }
        some.clear();
    }
}
