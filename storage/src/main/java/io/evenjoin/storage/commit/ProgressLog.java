package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import io.evenjoin.storage.store.Uninterrupted;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A job's record of its finished work, in its staging directory beside the files. If the job dies, the directory stays,
 * and the next run of the same job {@linkplain UnfinishedJobs takes it over}.
 *
 * <pre>
 *   attempts/   part-a   part-b   part-c   part-d (still open)
 *                  \      /         |
 *   progress/      entry 1  &lt;--  entry 2  &lt;--  entry 3 (torn)
 * </pre>
 *
 * An entry is written once its files are durable, and has the checksum of the one before. Each describes all the work in
 * its files and those of its predecessors, so any unbroken chain from the first is true by itself. A reader stops at
 * the first entry that is damaged or lacks a file. The record is deleted before the commit changes the output.
 */
public final class ProgressLog {
    private static final Logger LOG = LoggerFactory.getLogger(ProgressLog.class);

    private final StagedResult staged;
    private final JobFolder folder;
    private final Store store;
    private final WorkId work;
    private final List<ProgressEntry> chain = new ArrayList<>();
    private final List<Progress> unrecorded = new ArrayList<>();
    private Optional<Progress> earlier = Optional.empty();
    private volatile boolean exists;
    private volatile boolean hasEnded;

    ProgressLog(StagedResult staged, WorkId work) {
        this.staged = staged;
        this.work = work;
        folder = staged.folder();
        store = folder.store();
    }

    /** What earlier runs have finished, with all its files. */
    public Optional<Progress> earlier() {
        return earlier;
    }

    /**
     * Records the work that is finished, with the files that have been added since the last call. An entry that cannot be
     * written is left to the next. It throws if a file cannot be forced to disk, since the kernel reports that only once.
     */
    public void add(Progress progress) throws IOException {
        PartitionFolders.changeAll(List.copyOf(progress.lengths().keySet()), name -> {
            store.force(folder.attempts() + "/" + name);
            return name;
        });
        unrecorded.add(progress);
        try {
            store.force(folder.attempts());
            if (create()) {
                String json =
                        StoredProgress.of(lastChecksum(), merged(unrecorded)).toJson();
                ProgressEntry entry = new ProgressEntry(chain.size() + 1, Instant.now(), work, WorkId.digest(json));
                staged.write(pathOf(entry), json.getBytes(UTF_8));
                chain.add(entry);
                unrecorded.clear();
                store.force(pathOf(entry));
                store.force(entries());
            }
        } catch (IOException | EvenJoinException failure) {
            LOG.info("Could not record the progress in {}", entries(), failure);
        }
    }

    /** Renames the files of earlier runs, since each file of a result must have the id of the job that commits it. */
    public List<DataFile> adopt(List<DataFile> files) throws IOException {
        Set<String> inherited = earlier.map(all -> all.lengths().keySet()).orElse(Set.of());
        PartitionFolders.changeAll(
                files.stream()
                        .map(DataFile::baseName)
                        .filter(inherited::contains)
                        .toList(),
                name -> {
                    if (!store.rename(folder.attempts() + "/" + name, folder.attempts() + "/" + withOwnId(name))) {
                        throw new IOException("another job took this one for dead");
                    }
                    return name;
                });
        return files.stream()
                .map(file -> inherited.contains(file.baseName())
                        ? new DataFile(
                                withOwnId(file.name()), file.rows(), file.bytes(), file.partition(), file.statistics())
                        : file)
                .toList();
    }

    /** Deletes the record, so that no run will use this one's files. */
    void discard() {
        Uninterrupted.run(() -> {
            try {
                end();
            } catch (IOException failure) {
                LOG.warn("Could not delete {}", entries(), failure);
            }
        });
    }

    synchronized void end() throws IOException {
        hasEnded = true;
        if (exists) {
            store.delete(entries());
            exists = false;
            store.force(folder.staging());
        }
    }

    /** Reads the record of a staging directory that has been taken over, and deletes all that it does not vouch for. */
    void recover() throws IOException {
        exists = true;
        try {
            readChain();
            deleteUnrecorded();
            store.listDurable(folder.attempts());
        } catch (IOException | EvenJoinException failure) {
            if (Thread.currentThread().isInterrupted()) {
                throw failure;
            }
            LOG.warn("The work of an earlier run in {} cannot be read, and is done again", folder.staging(), failure);
            chain.clear();
            earlier = Optional.empty();
            deleteUnrecorded();
        }
    }

    private void readChain() throws IOException {
        Map<String, Long> unclaimed = store.list(folder.attempts()).orElse(List.of()).stream()
                .collect(toMap(Store.Entry::name, Store.Entry::bytes));
        List<Progress> trusted = new ArrayList<>();
        for (ProgressEntry entry : ProgressEntry.in(store, folder.staging())) {
            store.read(pathOf(entry))
                    .map(bytes -> new String(bytes, UTF_8))
                    .filter(json ->
                            entry.work().equals(work) && WorkId.digest(json).equals(entry.checksum()))
                    .flatMap(json -> StoredProgress.read(json, lastChecksum()))
                    .filter(progress ->
                            unclaimed.entrySet().containsAll(progress.lengths().entrySet()))
                    .ifPresent(progress -> {
                        unclaimed.keySet().removeAll(progress.lengths().keySet());
                        trusted.add(progress);
                        chain.add(entry);
                    });
        }
        earlier = trusted.isEmpty() ? Optional.empty() : Optional.of(merged(trusted));
    }

    private void deleteUnrecorded() throws IOException {
        deleteAllBut(
                entries(), new HashSet<>(chain.stream().map(ProgressEntry::name).toList()));
        deleteAllBut(
                folder.attempts(), earlier.map(all -> all.lengths().keySet()).orElse(Set.of()));
    }

    private void deleteAllBut(String parent, Set<String> kept) throws IOException {
        List<Store.Entry> others = store.list(parent).orElse(List.of()).stream()
                .filter(entry -> !kept.contains(entry.name()))
                .toList();
        PartitionFolders.changeAll(others, entry -> {
            store.delete(parent + "/" + entry.name());
            return entry;
        });
    }

    /** Makes the folder of the entries, unless the record has ended. */
    private synchronized boolean create() throws IOException {
        if (!hasEnded && !store.exists(entries())) {
            exists = true;
            store.makeFolder(entries());
            folder.force();
        }
        return !hasEnded;
    }

    private static Progress merged(List<Progress> entries) {
        FinishedWork latest = entries.get(entries.size() - 1).work();
        return new Progress(
                latest,
                entries.stream().flatMap(entry -> entry.files().stream()).toList(),
                entries.stream().flatMap(entry -> entry.parked().stream()).toList());
    }

    private String withOwnId(String name) {
        int suffix = name.lastIndexOf('.');
        return name.substring(0, suffix) + "-" + folder.jobId() + name.substring(suffix);
    }

    private String lastChecksum() {
        return chain.isEmpty() ? "" : chain.get(chain.size() - 1).checksum();
    }

    private String pathOf(ProgressEntry entry) {
        return entries() + "/" + entry.name();
    }

    private String entries() {
        return folder.staging() + ProgressEntry.FOLDER;
    }
}
