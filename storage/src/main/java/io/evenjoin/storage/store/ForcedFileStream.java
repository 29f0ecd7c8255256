package io.evenjoin.storage.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Writes a new local file, and forces it to disk on closing. The writer must force it, and not the commit, because the
 * kernel reports a failed write-back only once.
 */
final class ForcedFileStream extends BufferedOutputStream {
    private static final int BUFFER_BYTES = 256 << 10;

    private final FileChannel channel;
    private boolean closed;

    private ForcedFileStream(FileChannel channel) {
        super(Channels.newOutputStream(channel), BUFFER_BYTES);
        this.channel = channel;
    }

    static ForcedFileStream create(Path file) throws IOException {
        return new ForcedFileStream(FileChannel.open(file, CREATE_NEW, WRITE));
    }

    /** Writes in steps, because a channel copies each write into native memory that its thread then keeps. */
    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; done += BUFFER_BYTES) {
            super.write(bytes, offset + done, Math.min(length - done, BUFFER_BYTES));
        }
    }

    @Override
    public void close() throws IOException {
        if (!closed) {
            closed = true;
            try (channel) {
                flush();
                channel.force(false);
            }
        }
    }
}
