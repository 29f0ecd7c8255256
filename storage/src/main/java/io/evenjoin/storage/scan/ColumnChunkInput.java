package io.evenjoin.storage.scan;

import java.io.InputStream;

/** One column chunk's bytes, fetched in large reads. It is a stream because the parser of page headers needs one. */
@SuppressWarnings("InputStreamSlowMultibyteRead") // Headers are a few bytes long.
final class ColumnChunkInput extends InputStream {
    private static final int MAX_READ_AHEAD_BYTES = 1 << 20;

    /** What all the columns that are read side by side may fetch ahead. */
    private static final int SHARED_BYTES = 16 << 20;
    /** The read-ahead after a skipped page: the next is likely to be skipped too, and only its header is needed. */
    private static final int HEADER_BYTES = 8 << 10;

    private static final int READS_OF_A_SHARED_CHUNK = 16;

    private final int maxReadAheadBytes;
    private final int keptBytes;
    private final PageBuffer buffer = new PageBuffer();
    private InputParquetFile file;
    private long nextFilePosition;
    private long unfetchedBytes;
    private int usualReadAheadBytes;
    private int readAheadBytes;
    private int position;
    private int limit;

    /** @param columns how many are read side by side */
    ColumnChunkInput(int columns) {
        int shareBytes = SHARED_BYTES / columns;
        maxReadAheadBytes = Math.max(HEADER_BYTES, Math.min(MAX_READ_AHEAD_BYTES, shareBytes));
        keptBytes = Math.min(PageReader.OVERSIZED_BYTES, 4 * Math.max(HEADER_BYTES, shareBytes));
    }

    void open(InputParquetFile file, long start, long length) {
        MalformedFileException.check(
                start >= 0 && length >= 0 && length <= file.lengthBytes() - start,
                "a column chunk lies outside the file");
        this.file = file;
        nextFilePosition = start;
        unfetchedBytes = length;
        usualReadAheadBytes = maxReadAheadBytes;
        readAheadBytes = usualReadAheadBytes;
        position = 0;
        limit = 0;
    }

    @Override
    public int read() {
        fetch(1);
        return buffer.bytes()[position++] & 0xff;
    }

    /** Says that little more than the next header, or the next page, may be needed. */
    void readLittleAhead() {
        readAheadBytes = HEADER_BYTES;
    }

    /** Says that only a part of the open chunk is needed, and that others will read the rest. */
    void expectOnlyPart() {
        usualReadAheadBytes =
                (int) Math.max(HEADER_BYTES, Math.min(maxReadAheadBytes, unfetchedBytes / READS_OF_A_SHARED_CHUNK));
        readAheadBytes = usualReadAheadBytes;
    }

    /** Says that about so many bytes are needed next, and perhaps no others. */
    void readAhead(long bytes) {
        readAheadBytes = (int) Math.max(HEADER_BYTES, Math.min(usualReadAheadBytes, bytes));
    }

    /** Returns the next bytes, which are valid until the next call. */
    ByteCursor take(int length) {
        fetch(length);
        readAheadBytes = usualReadAheadBytes;
        position += length;
        return new ByteCursor(buffer.bytes(), position - length, position);
    }

    /** The same without moving past them. */
    ByteCursor peek(int length) {
        fetch(length);
        return new ByteCursor(buffer.bytes(), position, position + length);
    }

    /** Gives the buffer up if all of it has been taken, or if it is too large to keep. Another column then uses it. */
    void trim() {
        if (position == limit || heldBytes() > keptBytes) {
            close();
        }
    }

    /** Gives the buffer up. Reading can go on. */
    @Override
    public void close() {
        seek(position - limit);
        buffer.release();
    }

    long heldBytes() {
        return buffer.bytes().length;
    }

    /** Where the next byte is. */
    long filePosition() {
        return nextFilePosition - (limit - position);
    }

    long remainingBytes() {
        return limit - position + unfetchedBytes;
    }

    void skip(int length) {
        requireLeft(length);
        if (length <= limit - position) {
            position += length;
        } else {
            seek(length - (limit - position));
            readLittleAhead();
        }
    }

    /** Discards the buffer, and moves the file position. */
    private void seek(int distance) {
        nextFilePosition += distance;
        unfetchedBytes -= distance;
        position = 0;
        limit = 0;
    }

    private void fetch(int length) {
        requireLeft(length);
        int buffered = limit - position;
        if (buffered < length) {
            int more = (int) Math.min(unfetchedBytes, Math.max(readAheadBytes, length - buffered + HEADER_BYTES));
            buffer.reserve(buffered + more, position, buffered);
            file.read(nextFilePosition, buffer.bytes(), buffered, more);
            seek(more);
            limit = buffered + more;
        }
    }

    private void requireLeft(int length) {
        MalformedFileException.check(length >= 0 && length <= remainingBytes(), "a column ends before its rows do");
    }
}
