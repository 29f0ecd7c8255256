package io.evenjoin.iceberg.write;

import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.store.Uninterrupted;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.StreamSupport;
import org.apache.commons.io.output.ProxyOutputStream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * A job's files on an object store, where nothing can stop a zombie task from uploading. So a task deletes its own file
 * if the job has ended, which it learns from an empty marker object.
 *
 * <pre>
 *   task     upload a file --> marker gone? then delete the file, and fail
 *   driver   delete the marker --> list the files --> delete all but the winners'
 * </pre>
 *
 * <p>Task and driver each write before they read, so one of them sees a losing attempt's file. A task that deletes its
 * file fails, and so never wins.
 */
record ObjectStoreFiles(FileIO io, String folder) implements JobFiles, StagingArea {
    private static final String MARKER = "_running";

    static ObjectStoreFiles begin(FileIO io, String folder) throws IOException {
        ObjectStoreFiles files = new ObjectStoreFiles(io, folder);
        io.newOutputFile(files.location(MARKER)).create().close();
        return files;
    }

    @Override
    public StagingArea staging() {
        return this;
    }

    @Override
    public FileSource filesOf(FileKind kind, String attemptName) {
        AtomicInteger files = new AtomicInteger();
        return () -> {
            String name = kind.name(attemptName + "-" + files.getAndIncrement());
            return new NewFile(name, new Upload(io.newOutputFile(location(name)).create(), this, name));
        };
    }

    @Override
    public long writtenBytes() {
        return list().stream().mapToLong(FileInfo::size).sum();
    }

    @Override
    public boolean isLocal() {
        return false;
    }

    @Override
    public void keepOnly(Set<String> winners) {
        io.deleteFile(location(MARKER));
        for (FileInfo file : list()) {
            if (!winners.contains(DataFile.baseName(file.location()))) {
                io.deleteFile(file.location());
            }
        }
    }

    @Override
    public String location(String name) {
        return folder + "/" + name;
    }

    @Override
    public void delete() {
        keepOnly(Set.of());
    }

    private List<FileInfo> list() {
        return io instanceof SupportsPrefixOperations listing
                ? StreamSupport.stream(listing.listPrefix(folder + "/").spliterator(), false)
                        .toList()
                : List.of();
    }

    /** Deletes a file that was uploaded after the job ended, and then throws. */
    private void deleteIfLate(String name) throws IOException {
        if (!io.newInputFile(location(MARKER)).exists()) {
            io.deleteFile(location(name));
            throw new IOException("The job ended before " + location(name) + " was written");
        }
    }

    private static final class Upload extends ProxyOutputStream {
        private final ObjectStoreFiles files;
        private final String name;
        private boolean closed;

        Upload(OutputStream object, ObjectStoreFiles files, String name) {
            super(object);
            this.files = files;
            this.name = name;
        }

        /** Only the first call counts: a second may come after the commit, and would delete a winner's file. */
        @Override
        public void close() throws IOException {
            if (!closed) {
                closed = true;
                out.close();
                // Spark interrupts the attempts that have lost.
                Uninterrupted.run(() -> files.deleteIfLate(name));
            }
        }
    }
}
