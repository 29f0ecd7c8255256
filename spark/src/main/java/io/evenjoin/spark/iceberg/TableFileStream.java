package io.evenjoin.spark.iceberg;

import static io.evenjoin.spark.iceberg.TableFileSystem.request;

import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.io.RangeReadable;
import org.apache.iceberg.io.SeekableInputStream;

/** An open file of a {@link TableFileSystem}. */
final class TableFileStream extends FSInputStream {
    /** Iceberg's clients repeat a request that is refused, but not a ranged one whose answer breaks off. */
    private static final int ATTEMPTS = 3;

    private final Path file;
    private final SeekableInputStream stream;

    TableFileStream(Path file, SeekableInputStream stream) {
        this.file = file;
        this.stream = stream;
    }

    /** One request for just this range. Several threads may send one at once. */
    @Override
    public void readFully(long position, byte[] target, int offset, int length) throws IOException {
        if (length == 0 || !(stream instanceof RangeReadable ranges)) {
            super.readFully(position, target, offset, length);
            return;
        }
        for (int attempt = 1; ; attempt++) {
            try {
                request(() -> {
                    ranges.readFully(position, target, offset, length);
                    return null;
                });
                return;
            } catch (FileNotFoundException missing) {
                throw missing;
            } catch (IOException failure) {
                if (attempt == ATTEMPTS || Thread.currentThread().isInterrupted()) {
                    throw new IOException("Cannot read " + file + ": " + failure.getMessage(), failure);
                }
            }
        }
    }

    @Override
    public int read() throws IOException {
        return request(stream::read);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        return request(() -> stream.read(target, offset, length));
    }

    @Override
    public void seek(long position) throws IOException {
        stream.seek(position);
    }

    @Override
    public long getPos() throws IOException {
        return stream.getPos();
    }

    @Override
    public boolean seekToNewSource(long position) {
        return false;
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }
}
