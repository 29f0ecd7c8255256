package io.evenjoin.storage.tableformat;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.store.Uninterrupted;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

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
record ObjectStoreFiles(ObjectStore store, String folder) implements JobFiles, StagingArea {
    static ObjectStoreFiles begin(ObjectStore store, String folder) throws IOException {
        ObjectStoreFiles files = new ObjectStoreFiles(store, folder);
        store.create(files.location(MARKER)).close();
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
            String name = kind.name(FileKind.numbered(attemptName, files.getAndIncrement()));
            return new NewFile(name, new Upload(store.create(location(name)), this, name));
        };
    }

    @Override
    public long writtenBytes() {
        try {
            return store.list(folder).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean isLocal() {
        return false;
    }

    @Override
    public void keepOnly(List<DataFile> winners) throws IOException {
        Set<String> kept = winners.stream().map(DataFile::baseName).collect(toSet());
        store.delete(location(MARKER));
        for (String name : store.list(folder).keySet()) {
            if (!kept.contains(name)) {
                store.delete(location(name));
            }
        }
    }

    @Override
    public void delete() throws IOException {
        keepOnly(List.of());
    }

    private String location(String name) {
        return folder + "/" + name;
    }

    /** Deletes a file that was uploaded after the job ended, and then throws. */
    private void deleteIfLate(String name) throws IOException {
        if (!store.exists(location(MARKER))) {
            store.delete(location(name));
            throw new IOException("The job ended before " + location(name) + " was written");
        }
    }

    private static final class Upload extends FilterOutputStream {
        private final ObjectStoreFiles files;
        private final String name;
        private boolean closed;

        Upload(OutputStream object, ObjectStoreFiles files, String name) {
            super(object);
            this.files = files;
            this.name = name;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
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
