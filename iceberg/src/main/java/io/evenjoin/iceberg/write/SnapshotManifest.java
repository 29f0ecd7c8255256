package io.evenjoin.iceberg.write;

import io.evenjoin.iceberg.catalog.TablePartition;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.parquet.DataFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Stores a job's manifest in its snapshot's summary, so that both are committed and expired together. Every reader of
 * the table loads the summaries, so the manifest is compressed and omits the list of files, which the snapshot has.
 */
public final class SnapshotManifest {
    private static final String JOB_ID = "evenjoin.job-id";
    private static final String MANIFEST = "evenjoin.manifest";
    private static final String PARTITION = "evenjoin.partition";

    private SnapshotManifest() {}

    /**
     * The manifest of the job whose result a table or partition is, in a snapshot. Empty if another program has written
     * there since, or if the job's own snapshot has expired.
     *
     * @param snapshot null for a table that has none
     */
    public static Optional<Manifest> read(Table table, Snapshot snapshot, TablePartition partition) {
        return writer(table, snapshot, partition).map(written -> decode(table, written, partition));
    }

    /** The same, unless the table's columns have changed since. */
    static Optional<Manifest> current(Table table, TablePartition partition) {
        return writer(table, table.currentSnapshot(), partition)
                .filter(snapshot -> Integer.valueOf(table.schema().schemaId()).equals(snapshot.schemaId()))
                .map(written -> decode(table, written, partition));
    }

    /** The manifest of the last such job, whatever was written since. It need not be an ancestor: a replacement has no parent. */
    static Optional<Manifest> latest(Table table, TablePartition partition, Predicate<JobDescription> isWanted) {
        return StreamSupport.stream(table.snapshots().spliterator(), false)
                .filter(snapshot -> wrote(table, snapshot, partition)
                        && isWanted.test(withoutFiles(snapshot).job()))
                .max(Comparator.comparingLong(Snapshot::timestampMillis))
                .map(written -> decode(table, written, partition));
    }

    /** A partition's data files and delete files, which decide its rows. */
    static Set<String> locations(Table table, Snapshot snapshot, TablePartition partition) {
        return Stream.ofNullable(snapshot)
                .flatMap(found -> partition.files(table, found).stream())
                .flatMap(task -> Stream.concat(
                        Stream.of(task.file().location()),
                        task.deletes().stream().map(DeleteFile::location)))
                .collect(Collectors.toSet());
    }

    /**
     * Finds the snapshot of the job whose result the table or partition still holds. Later snapshots may have changed
     * other partitions, so a partition's job is looked for among the ancestors.
     */
    private static Optional<Snapshot> writer(Table table, Snapshot snapshot, TablePartition partition) {
        if (snapshot == null || partition.isWholeTable()) {
            return Optional.ofNullable(snapshot).filter(only -> wrote(table, only, partition));
        }
        return StreamSupport.stream(
                        SnapshotUtil.ancestorsOf(snapshot.snapshotId(), table::snapshot)
                                .spliterator(),
                        false)
                .filter(ancestor -> wrote(table, ancestor, partition))
                .findFirst()
                .filter(written -> locations(table, written, partition).equals(locations(table, snapshot, partition)));
    }

    private static boolean wrote(Table table, Snapshot snapshot, TablePartition partition) {
        Map<String, String> summary = snapshot.summary();
        return summary != null
                && summary.containsKey(MANIFEST)
                && partition
                        .namedAsIn(SnapshotUtil.schemaFor(table, snapshot.snapshotId()), table)
                        .map(TablePartition::path)
                        .equals(Optional.of(summary.getOrDefault(PARTITION, "")));
    }

    private static Manifest decode(Table table, Snapshot snapshot, TablePartition partition) {
        List<DataFile> files = partition.files(table, snapshot).stream()
                .map(task -> new DataFile(
                        DataFile.baseName(task.file().location()), task.file().recordCount(), task.length()))
                .toList();
        return withoutFiles(snapshot).withFiles(files);
    }

    private static Manifest withoutFiles(Snapshot snapshot) {
        String encoded = snapshot.summary().get(MANIFEST);
        try (InputStream json =
                new GZIPInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(encoded)))) {
            return Manifest.fromJson(json.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static boolean isOf(Snapshot snapshot, String jobId) {
        return snapshot.summary() != null && jobId.equals(snapshot.summary().get(JOB_ID));
    }

    static Map<String, String> summary(Manifest manifest, TablePartition partition) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream json = new GZIPOutputStream(bytes)) {
            json.write(manifest.withFiles(List.of()).toJson());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<String, String> summary = new HashMap<>(
                Map.of(JOB_ID, manifest.jobId(), MANIFEST, Base64.getEncoder().encodeToString(bytes.toByteArray())));
        if (!partition.isWholeTable()) {
            summary.put(PARTITION, partition.path());
        }
        return summary;
    }
}
