package io.evenjoin.storage.tableformat;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.key.Key;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Uninterrupted;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;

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
 *
 * <p>That is only tidiness, since no snapshot lists such a file. A store that does not list, or a role that may not delete,
 * keeps them, as it keeps those of the format's own writer.
 *
 * @param folders those over which the files are spread, by their names. The first has the marker.
 */
record ObjectStoreFiles(ObjectStore store, List<String> folders) implements JobFiles, StagingArea {
    private static final int LISTING_THREADS = 16;

    static ObjectStoreFiles begin(ObjectStore store, List<String> folders) throws IOException {
        ObjectStoreFiles files = new ObjectStoreFiles(store, folders);
        store.create(files.marker()).close();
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

    /** Always zero. It is only needed to watch the free space, and an object store does not fill up. */
    @Override
    public long writtenBytes() {
        return 0;
    }

    @Override
    public String folder() {
        return folders.get(0);
    }

    @Override
    public String location(DataFile file) {
        return location(file.baseName());
    }

    @Override
    public boolean isLocal() {
        return false;
    }

    @Override
    public void keepOnly(List<DataFile> winners) throws IOException {
        Set<String> kept = winners.stream().map(this::location).collect(toSet());
        try {
            store.delete(marker());
            Concurrently.map(folders, LISTING_THREADS, folder -> deleteOthers(folder, kept));
        } catch (IOException | RuntimeException refusal) {
            if (Thread.currentThread().isInterrupted()) {
                throw refusal;
            }
            LoggerFactory.getLogger(ObjectStoreFiles.class)
                    .warn("Files that no snapshot names may remain in {}: {}", folder(), refusal.toString());
        }
    }

    @Override
    public void delete() throws IOException {
        keepOnly(List.of());
    }

    private Void deleteOthers(String folder, Set<String> kept) throws IOException {
        for (String name : store.list(folder)) {
            if (!kept.contains(folder + "/" + name)) {
                store.delete(folder + "/" + name);
            }
        }
        return null;
    }

    private String marker() {
        return folder() + "/" + MARKER;
    }

    private String location(String name) {
        return folders.get(Key.reduce(Key.mix(name.hashCode()), folders.size())) + "/" + name;
    }

    /** Deletes a file that was uploaded after the job ended, and then throws. */
    private void deleteIfLate(String name) throws IOException {
        if (!store.exists(marker())) {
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
