package io.evenjoin.spark.shuffle.early;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * The blocks of one bucket that have arrived, one for each mapper at most. They lie in one file in the order of their arrival,
 * still encrypted and compressed. One reader may take it, and can begin while blocks are being added.
 */
final class BucketCopy {
    private final File file;
    private final List<Block> blocks = new ArrayList<>();
    private final BitSet mappers = new BitSet();
    private long bytes;
    private boolean isTaken;
    private boolean isDropped;

    record Block(int mapper, long offset, int length) {}

    BucketCopy(File file) {
        this.file = file;
    }

    File file() {
        return file;
    }

    synchronized boolean lacks(int mapper) {
        return !isDropped && !mappers.get(mapper);
    }

    /** The file is opened each time, since an executor may be the home of more buckets than it can have open files. */
    synchronized void add(int mapper, ByteBuffer block) throws IOException {
        if (!lacks(mapper)) {
            return;
        }
        int length = block.remaining();
        if (length > 0) {
            try (FileChannel channel = FileChannel.open(file.toPath(), CREATE, WRITE)) {
                for (long at = bytes; block.hasRemaining(); ) {
                    at += channel.write(block, at);
                }
            }
        }
        mappers.set(mapper);
        blocks.add(new Block(mapper, bytes, length));
        bytes += length;
    }

    /** Returns the block that has arrived after so many others. */
    synchronized Optional<Block> block(int index) {
        return index < blocks.size() ? Optional.of(blocks.get(index)) : Optional.empty();
    }

    /** Returns whether the caller is the copy's one reader, who must drop it. */
    synchronized boolean take() {
        boolean isFree = !isTaken && !isDropped;
        isTaken = true;
        return isFree;
    }

    synchronized boolean isDropped() {
        return isDropped;
    }

    synchronized void drop() {
        isDropped = true;
        blocks.clear();
        file.delete();
    }
}
