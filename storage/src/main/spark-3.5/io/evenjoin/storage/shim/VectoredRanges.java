package io.evenjoin.storage.shim;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.apache.hadoop.fs.FSDataInputStream;

/** The Hadoop of Spark 3.5 has no vectored reads. */
public final class VectoredRanges {
    private VectoredRanges() {}

    public static boolean areReadBy(FSDataInputStream stream) {
        return false;
    }

    @SuppressWarnings("DoNotCallSuggester") // Its callers are shared with the versions that have them.
    public static <T> List<CompletableFuture<ByteBuffer>> read(
            FSDataInputStream stream, List<T> spans, ToLongFunction<T> start, ToLongFunction<T> length)
            throws IOException {
        throw new IOException("This version of Hadoop has no vectored reads");
    }
}
