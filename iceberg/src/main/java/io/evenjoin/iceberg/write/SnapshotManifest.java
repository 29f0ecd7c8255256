package io.evenjoin.iceberg.write;

import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.parquet.DataFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Stores a job's manifest in its snapshot's summary, so that both are committed and expired together. Every reader of
 * the table loads the summaries, so the manifest is compressed and omits the list of files, which the snapshot has.
 */
public final class SnapshotManifest {
    private static final String JOB_ID = "evenjoin.job-id";
    private static final String MANIFEST = "evenjoin.manifest";

    private SnapshotManifest() {}

    /** Reads a snapshot's manifest. Empty if another program made the snapshot. */
    public static Optional<Manifest> read(Table table, Snapshot snapshot) {
        String encoded = snapshot.summary() == null ? null : snapshot.summary().get(MANIFEST);
        if (encoded == null) {
            return Optional.empty();
        }
        try (InputStream json =
                new GZIPInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(encoded)))) {
            return Optional.of(Manifest.fromJson(json.readAllBytes()).withFiles(files(table, snapshot)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static boolean isOf(Snapshot snapshot, String jobId) {
        return snapshot.summary() != null && jobId.equals(snapshot.summary().get(JOB_ID));
    }

    static Map<String, String> summary(Manifest manifest) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream json = new GZIPOutputStream(bytes)) {
            json.write(manifest.withFiles(List.of()).toJson());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Map.of(JOB_ID, manifest.jobId(), MANIFEST, Base64.getEncoder().encodeToString(bytes.toByteArray()));
    }

    private static List<DataFile> files(Table table, Snapshot snapshot) throws IOException {
        List<DataFile> files = new ArrayList<>();
        try (CloseableIterable<FileScanTask> tasks =
                table.newScan().useSnapshot(snapshot.snapshotId()).planFiles()) {
            tasks.forEach(task -> files.add(new DataFile(
                    DataFile.baseName(task.file().location()), task.file().recordCount(), task.length())));
        }
        return files;
    }
}
