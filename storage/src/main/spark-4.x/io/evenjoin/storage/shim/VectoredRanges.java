package io.evenjoin.storage.shim;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileRange;
import org.apache.hadoop.fs.StreamCapabilities;

/** Hadoop's vectored reads, which fetch several ranges of a file at once. */
public final class VectoredRanges {
    private VectoredRanges() {}

    /** Any other stream would read one range after another, before it returns. */
    public static boolean areReadBy(FSDataInputStream stream) {
        return stream.hasCapability(StreamCapabilities.VECTOREDIO);
    }

    /** A buffer may be a slice of a larger one. */
    public static <T> List<CompletableFuture<ByteBuffer>> read(
            FSDataInputStream stream, List<T> spans, ToLongFunction<T> start, ToLongFunction<T> length)
            throws IOException {
        List<FileRange> ranges = spans.stream()
                .map(span ->
                        FileRange.createFileRange(start.applyAsLong(span), Math.toIntExact(length.applyAsLong(span))))
                .toList();
        stream.readVectored(ranges, ByteBuffer::allocate);
        return ranges.stream().map(FileRange::getData).toList();
    }
}
