package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.commons.lang3.function.FailableRunnable;
import org.apache.hadoop.conf.Configuration;
import org.slf4j.LoggerFactory;

/**
 * The record that a catalog has yet to learn a new result's partitions. It lies inside the result, so that the commit's
 * one rename publishes both, and so that it goes when the result does. It names the table, since several may share a folder, and any
 * statement on that table may tell the catalog.
 *
 * <pre>
 *   write result/_catalog_pending/_JOB --> rename result/ to OUT --> tell the catalog --> delete the record
 * </pre>
 *
 * <p>The record has the job's id, so that a slow job cannot delete that of a later result. An overwrite of some
 * partitions needs no such record, since its {@link Moves} stay until it has told the catalog.
 */
public final class PendingCatalog {
    static final String FOLDER = "_catalog_pending";
    private static final String TOLD = "/catalog_told";

    private final FolderOutput output;
    private final FolderOutput inside;
    private final Store store;
    private final String records;
    private final Predicate<String> isOwn;

    /** @param isOwn gets the table that a record names, as {@link FolderOutput#withCatalog} has. Other records stay. */
    public PendingCatalog(Configuration hadoop, String out, Predicate<String> isOwn) {
        this.output = FolderOutput.of(hadoop, out);
        this.inside = InPlaceOutput.withoutStatement(hadoop, out).stagingOutput();
        this.store = output.store();
        this.records = output.name() + "/" + FOLDER;
        this.isOwn = isOwn;
    }

    static void record(StagedResult staged, String table) throws IOException {
        JobFolder job = staged.folder();
        String records = job.result() + "/" + FOLDER;
        job.store().makeFolder(records);
        staged.write(fileIn(records, job.jobId()), table.getBytes(UTF_8));
        job.store().force(fileIn(records, job.jobId()));
        job.store().force(records);
        job.store().force(job.result());
    }

    public boolean exists() throws IOException {
        return isRecorded() || !interruptedInPlace().isEmpty();
    }

    /**
     * Takes the step for a job that may have died.
     *
     * @param catalog gets the new files and the folders that they replace, of which the output is "". It must be harmless
     *     to call it twice.
     */
    public void finish(BiConsumer<List<DataFile>, List<String>> catalog) throws IOException {
        Optional<Manifest> whole = isRecorded() ? output.readManifest() : Optional.empty();
        if (whole.isPresent()) {
            catalog.accept(whole.get().files(), List.of(""));
            ifPossible(() -> delete(whole.get()));
        }
        new DeadJobCleaner(inside.store()).cleanUp();
        for (JobFolder job : interruptedInPlace()) {
            Optional<Moves> moves = job.moves();
            Optional<Manifest> result = job.manifest();
            if (moves.isPresent() && result.isPresent()) {
                catalog.accept(result.get().files(), moves.get().replaced());
                ifPossible(() -> markAsTold(job));
            }
        }
    }

    /** Call it once the catalog knows the result. */
    public void delete(Manifest result) throws IOException {
        if (store.exists(fileIn(records, result.jobId()))) {
            store.delete(fileIn(records, result.jobId()));
            store.deleteIfEmpty(records);
            store.force(output.name());
        }
    }

    /** A reader may have no right to write here. The record then stays, and the next statement repeats the step. */
    private void ifPossible(FailableRunnable<IOException> endRecord) {
        try {
            endRecord.run();
        } catch (IOException e) {
            LoggerFactory.getLogger(PendingCatalog.class)
                    .info("Could not note that the catalog knows the partitions of {}: {}", output, e.toString());
        }
    }

    private boolean isRecorded() throws IOException {
        for (Store.Entry record : store.list(records).orElse(List.of())) {
            Optional<byte[]> table = record.folder() ? Optional.empty() : store.read(records + "/" + record.name());
            if (table.isPresent() && isOwn.test(new String(table.get(), UTF_8))) {
                return true;
            }
        }
        return false;
    }

    /** The name is one that readers skip even if a glob has matched it. */
    private static String fileIn(String records, String jobId) {
        return records + "/_" + jobId;
    }

    /** The jobs that have replaced all their partitions, and may not have told the catalog. */
    private List<JobFolder> interruptedInPlace() throws IOException {
        List<JobFolder> found = new ArrayList<>();
        for (JobFolder job : inside.writers().replacingPartitions()) {
            Optional<Moves> moves = job.moves();
            List<String> replaced = moves.map(Moves::replaced).orElse(List.of());
            if (moves.map(Moves::table).filter(isOwn).isPresent()
                    && job.isTrusted()
                    && new ReplacedPartitions(job.store(), job.staging(), replaced).areAllReplaced()
                    && new ReplacedPartitions(job.store(), job.fenced(), replaced).areAllReplaced()
                    && !job.store().exists(job.fenced() + TOLD)) {
                found.add(job);
            }
        }
        return found;
    }

    /** Its folder stays for a rerun to find, and must not bring back partitions that are dropped later. */
    private static void markAsTold(JobFolder job) throws IOException {
        try {
            job.store().makeFolder(job.fenced() + TOLD);
            job.store().force(job.fenced());
        } catch (NoSuchFileException | FileNotFoundException | FileAlreadyExistsException needless) {
            // The job is alive or has been taken over, or another statement has been as quick.
        }
    }
}
