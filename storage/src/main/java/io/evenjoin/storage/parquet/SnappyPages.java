package io.evenjoin.storage.parquet;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.xerial.snappy.Snappy;

/**
 * Turns a page's zstd frame into Snappy. The encoders leave a page's repeats to zstd and never write them out, so the
 * frame is the only whole form of the page. A page that a tile repeats is still converted only once.
 */
final class SnappyPages {
    private final ByteList compressed = new ByteList();
    private final ByteList raw = new ByteList();

    /** The result is valid until the next call. */
    ByteList convert(Consumer<ZstdFrames.Target> frame, int rawBytes) {
        compressed.truncate(0);
        frame.accept(compressed::write);
        raw.truncate(0);
        raw.extend(rawBytes);
        long found = Zstd.decompressByteArray(raw.array(), 0, rawBytes, compressed.array(), 0, compressed.size());
        if (found != rawBytes) {
            throw new IllegalStateException("A page of " + rawBytes + " bytes gave " + found);
        }
        compressed.truncate(0);
        compressed.extend(Snappy.maxCompressedLength(rawBytes));
        try {
            compressed.truncate(Snappy.compress(raw.array(), 0, rawBytes, compressed.array(), 0));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed;
    }
}
