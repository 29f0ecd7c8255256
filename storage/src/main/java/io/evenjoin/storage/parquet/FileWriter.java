package io.evenjoin.storage.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Writes encoded row groups to Parquet files, and starts a new file when one reaches its limit of rows, bytes or footer
 * size. An I/O failure is thrown as an {@link UncheckedIOException}, by a later call.
 *
 * <p>The caller's thread creates the files and keeps their footers. A background thread writes and closes them, in
 * order, so that the task computes while it waits for a disk or for other machines.
 *
 * <pre>
 *   task         encode 1 | encode 2 | encode 3 | wait       | finish
 *   background            | write 1  | write 2 ... | write 3, footer, close
 * </pre>
 */
final class FileWriter implements RowGroups.Sink, AutoCloseable {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    /** Bounds the footer, which takes about 500 bytes of memory for each column chunk, here and in every reader. */
    private static final int MAX_FILE_CHUNKS = 20_000;

    private static final int MAX_INDEX_BYTES = 8 << 20;

    /** Some bytes of a file. */
    private interface Part {
        void writeTo(OutputStream out) throws IOException;
    }

    private final ResultLayout layout;
    private final FileSource source;
    private final WriterLimits limits;
    private final List<List<String>> columnPaths;
    private final List<DataFile> finished = new ArrayList<>();
    private final Background background = new Background();

    /** Null between files. */
    private OpenFile open;

    FileWriter(ResultLayout layout, FileSource source, WriterLimits limits) {
        this.layout = layout;
        this.source = source;
        this.limits = limits;
        this.columnPaths = layout.schema().getPaths().stream().map(List::of).toList();
    }

    /** Writes one file with the schema and no rows. */
    DataFile writeEmpty() {
        startFile();
        return finish().get(0);
    }

    @Override
    public void append(EncodedRowGroup group) {
        beginGroup(group.rows());
        group.columns().forEach(this::addChunk);
        endGroup();
    }

    /** Begins a row group. Its chunks must follow in the schema's order, and then {@link #endGroup}. */
    void beginGroup(long rows) {
        if (open != null && !open.hasRoomFor(rows)) {
            endFile();
        }
        if (open == null) {
            startFile();
        }
        open.group = new RowGroup(new ArrayList<>(), 0, rows).setFile_offset(open.bytes);
    }

    void addChunk(ColumnChunk chunk) {
        chunk.pages().forEach(this::addPage);
        endChunk(
                chunk.metadata().deepCopy(),
                chunk.hasDictionary() ? chunk.pages().get(0).bytes() : 0,
                Optional.of(chunk.index()));
    }

    void addPage(Page page) {
        open.unsent.add(page::writeTo);
        open.bytes += page.bytes();
    }

    /** Begins to write the pages that were added, so that a row group need not be in memory all at once. */
    void sendPages() {
        open.send(0, false);
    }

    /** Makes a chunk of the pages since the last one. The metadata lacks only their place and the column's name. */
    void endChunk(ColumnMetaData metadata, int dictionaryBytes, Optional<PageIndex> index) {
        long start = open.bytes - metadata.getTotal_compressed_size();
        if (dictionaryBytes > 0) {
            metadata.setDictionary_page_offset(start);
        }
        RowGroup group = open.group;
        metadata.setData_page_offset(start + dictionaryBytes)
                .setPath_in_schema(columnPaths.get(group.getColumnsSize()));
        var chunk = new org.apache.parquet.format.ColumnChunk(0).setMeta_data(metadata);
        index.filter(any -> layout.options().hasPageIndexes())
                .ifPresent(pages -> open.indexes.add(
                        chunk, pages.offsets(start + dictionaryBytes), pages.bounds(metadata.getStatistics())));
        group.addToColumns(chunk);
        group.setTotal_byte_size(group.getTotal_byte_size() + metadata.getTotal_uncompressed_size());
    }

    void endGroup() {
        RowGroup group = open.group;
        open.footer.addToRow_groups(group.setTotal_compressed_size(open.bytes - group.getFile_offset()));
        open.footer.setNum_rows(open.footer.getNum_rows() + group.getNum_rows());
        open.send(group.getNum_rows(), false);
    }

    @Override
    public void afterWrites(Runnable action) {
        background.next(action);
    }

    @Override
    public long awaitUnwrittenAtMost(long bytes) {
        background.awaitAtMost(bytes);
        return background.unwrittenBytes;
    }

    /** Ends the open file, if there is one, without waiting. */
    void endFile() {
        if (open != null) {
            finished.add(open.finish());
            open = null;
        }
    }

    /** Returns once every file is closed. */
    List<DataFile> finish() {
        endFile();
        background.awaitAtMost(-1);
        return finished;
    }

    /** Closes unfinished files without a footer, so that no reader takes them for Parquet. */
    @Override
    public void close() {
        background.abandon();
    }

    private void startFile() {
        try {
            open = new OpenFile(source.create());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class OpenFile {
        private final NewFile file;
        private final FileMetaData footer = layout.newFooter();
        private final FileIndexes indexes = new FileIndexes();
        private final List<Part> unsent = new ArrayList<>();
        private long bytes;
        private long sentBytes;
        private RowGroup group;

        OpenFile(NewFile file) {
            this.file = file;
            background.opened(file.stream());
            add(MAGIC);
        }

        boolean hasRoomFor(long rows) {
            return footer.getNum_rows() + rows
                            <= Math.min(limits.fileRows(), layout.options().maxFileRows())
                    && (bytes < limits.fileBytes() || !layout.options().limitsBytes())
                    && (long) footer.getRow_groupsSize() * columnPaths.size() < MAX_FILE_CHUNKS
                    && indexes.heldBytes() < MAX_INDEX_BYTES;
        }

        DataFile finish() {
            add(indexes.finish(footer, bytes));
            ByteList tail = new ByteList();
            try {
                Util.writeFileMetaData(footer, tail);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            tail.writeNumber(tail.size(), Integer.BYTES);
            add(tail.toArray());
            add(MAGIC);
            send(0, true);
            return new DataFile(file.name(), footer.getNum_rows(), bytes, List.of(), layout.statisticsOf(footer));
        }

        private void add(byte[] content) {
            unsent.add(out -> out.write(content));
            bytes += content.length;
        }

        private void send(long rows, boolean last) {
            background.write(file.stream(), List.copyOf(unsent), bytes - sentBytes, last);
            source.written(rows, bytes - sentBytes);
            unsent.clear();
            sentBytes = bytes;
        }
    }

    /** Does one write after another. After a failure it does no more, so that no file has a footer and a gap. */
    private static final class Background {
        /** Bounds the files that are open at once, since those of a large tile are small and many. */
        private static final int MAX_WAITING_WRITES = 8;

        private record Write(Future<?> done, long bytes) {}

        /**
         * The threads are shared by all writers: a partitioned write has thousands of those, and the JVM starts only
         * one thread at a time.
         */
        private static final Executor THREADS =
                Executors.newCachedThreadPool(DaemonThreads.named("evenjoin-file-writer"));

        private final Deque<Write> writes = new ArrayDeque<>();
        private final Deque<OutputStream> unclosed = new ConcurrentLinkedDeque<>();
        private CompletableFuture<?> latest = CompletableFuture.completedFuture(null);
        private long unwrittenBytes;
        private volatile boolean stopped;

        void opened(OutputStream stream) {
            unclosed.add(stream);
        }

        void write(OutputStream stream, List<Part> parts, long bytes, boolean thenClose) {
            while (writes.size() >= MAX_WAITING_WRITES) {
                awaitOldest();
            }
            next(() -> run(stream, parts, thenClose));
            writes.add(new Write(latest, bytes));
            unwrittenBytes += bytes;
        }

        /** Runs the action once all earlier ones have ended, in whatever way. */
        void next(Runnable action) {
            latest = latest.exceptionally(failure -> null).thenRunAsync(action, THREADS);
        }

        /** Throws the failure of any write that has ended. */
        void awaitAtMost(long bytes) {
            while (!writes.isEmpty()
                    && (unwrittenBytes > bytes || writes.peek().done().isDone())) {
                awaitOldest();
            }
        }

        /**
         * Waits for the write in progress, since a stream is not safe for two threads, and closes all that are open.
         */
        void abandon() {
            stopped = true;
            latest.exceptionally(failure -> null).join();
            closeRemaining();
        }

        private void closeRemaining() {
            try (OutputStream stream = unclosed.poll()) {
                if (stream != null) {
                    closeRemaining();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void run(OutputStream stream, List<Part> parts, boolean thenClose) {
            boolean succeeded = false;
            try {
                for (int i = 0; i < parts.size() && !stopped; i++) {
                    parts.get(i).writeTo(stream);
                }
                if (thenClose && !stopped) {
                    unclosed.remove(stream);
                    stream.close();
                }
                succeeded = true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                if (!succeeded) {
                    stopped = true;
                }
            }
        }

        private void awaitOldest() {
            try {
                writes.element().done().get();
                unwrittenBytes -= writes.remove().bytes();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new UncheckedIOException(
                        new InterruptedIOException("Interrupted while a file was being written"));
            } catch (ExecutionException e) {
                if (e.getCause() instanceof Error error) {
                    throw error;
                }
                throw (RuntimeException) e.getCause();
            }
        }
    }
}
