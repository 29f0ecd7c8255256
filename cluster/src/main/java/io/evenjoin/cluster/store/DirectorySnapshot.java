package io.evenjoin.cluster.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.IOUtils;

/**
 * A consistent view of a {@link StoreDirectory} whose daemon keeps running. The journal renames its
 * open segment every few seconds, and old files are purged; but a file that we hold open stays
 * readable, however long the copying takes.
 */
final class DirectorySnapshot implements Closeable {
    private final StoreDirectory directory;
    private final Path folder;
    private final List<String> files;
    private final Map<String, InputStream> held = new LinkedHashMap<>();

    private DirectorySnapshot(StoreDirectory directory, Path folder) throws IOException {
        this.directory = directory;
        this.folder = folder;
        this.files = directory.files(folder);
    }

    static DirectorySnapshot of(StoreDirectory directory, Path folder) throws IOException {
        return StableRead.retry(folder, () -> attempt(directory, folder));
    }

    private static Optional<DirectorySnapshot> attempt(StoreDirectory directory, Path folder) throws IOException {
        DirectorySnapshot snapshot = new DirectorySnapshot(directory, folder);
        boolean stable = false;
        try {
            stable = snapshot.hold();
            return stable ? Optional.of(snapshot) : Optional.empty();
        } finally {
            if (!stable) {
                snapshot.close();
            }
        }
    }

    void zipTo(OutputStream out) throws IOException {
        ZipOutputStream zip = new ZipOutputStream(out);
        zip.setLevel(Deflater.BEST_SPEED);
        for (String file : files) {
            try (InputStream bytes = held.containsKey(file) ? held.get(file) : open(file)) {
                zip.putNextEntry(new ZipEntry(file));
                bytes.transferTo(zip);
            } catch (NoSuchFileException gone) {
                // A sealed file is purged only once a checkpoint has replaced it. But it is also away, with its whole
                // folder, while this coordinator catches up.
                if (!StoreFiles.exists(folder) || StoreFiles.exists(folder.resolve(file))) {
                    throw gone;
                }
            }
        }
        zip.finish();
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(held.values().toArray(Closeable[]::new));
    }

    /**
     * Opens the files, and returns false if they changed meanwhile. Sealed files never change and
     * may be too many to keep open, so they are opened later.
     */
    private boolean hold() throws IOException {
        try {
            for (String file : files) {
                if (!directory.isSealed(file)) {
                    held.put(file, open(file));
                }
            }
        } catch (NoSuchFileException gone) {
            return false;
        }
        return files.equals(directory.files(folder));
    }

    private InputStream open(String file) throws IOException {
        return Files.newInputStream(folder.resolve(file));
    }
}
