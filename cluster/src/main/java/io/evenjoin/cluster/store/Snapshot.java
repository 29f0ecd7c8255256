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
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.IOUtils;

/**
 * One {@link Part} as it was at one moment, while its daemon goes on. The journal renames its open segment every few
 * seconds, and old files are purged; but a file that we hold open stays readable, however long the copying takes.
 */
final class Snapshot implements Closeable {
    private final Part part;
    private final Path folder;
    private final List<String> files;
    private final Map<String, InputStream> held = new LinkedHashMap<>();

    private Snapshot(Part part, Path folder) throws IOException {
        this.part = part;
        this.folder = folder;
        this.files = part.files(folder);
    }

    static Snapshot of(Part part, Path folder) throws IOException {
        while (true) {
            Snapshot snapshot = new Snapshot(part, folder);
            boolean whole = false;
            try {
                whole = snapshot.hold();
                if (whole) {
                    return snapshot;
                }
            } finally {
                if (!whole) {
                    snapshot.close();
                }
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
            } catch (NoSuchFileException purged) {
                // A sealed file goes only once a checkpoint has taken its place.
            }
        }
        zip.finish();
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(held.values().toArray(Closeable[]::new));
    }

    /** Returns false if a file came or went meanwhile. The sealed ones may be too many to hold, and need not be. */
    private boolean hold() throws IOException {
        try {
            for (String file : files) {
                if (!part.isSealed(file)) {
                    held.put(file, open(file));
                }
            }
        } catch (NoSuchFileException gone) {
            return false;
        }
        return files.equals(part.files(folder));
    }

    private InputStream open(String file) throws IOException {
        return Files.newInputStream(folder.resolve(file));
    }
}
