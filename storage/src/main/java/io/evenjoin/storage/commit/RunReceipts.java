package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;
import org.slf4j.LoggerFactory;

/**
 * The copies of a run's finished entries inside the target, named {@code .evenjoin-write-RUN-JOB}. They go along when the
 * folder is moved or renamed, which the {@link RunRecord} beside it does not.
 */
record RunReceipts(RunTarget target, String run) {
    static final String PREFIX = ".evenjoin-write-";

    /** The write has taken effect and is recorded, so a failure here does not fail it. */
    void add(RunEntry entry) {
        try {
            byte[] json = StoredRunEntry.toJson(entry);
            if (target.isOnObjectStore()) {
                target.folder().write(pathOf(entry), List.of(new String(json, UTF_8)));
            } else {
                // A store does not make a folder again that an overwrite has just set aside.
                Store folder = Store.at(target.root().toUri(), target::hadoop);
                StagedResult.write(folder, pathOf(entry).getName(), json);
                folder.force(pathOf(entry).getName());
                folder.force("");
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(RunReceipts.class)
                    .warn("If {} is moved without its record of runs, a retry will write again", target.root(), e);
        }
    }

    /** The entries of those of the run's jobs that pass the test. */
    List<RunEntry> of(Predicate<String> job) throws IOException {
        return read(PREFIX + run + "-", file -> job.test(CommitterFolder.jobOf(file)));
    }

    List<RunEntry> ofOtherRuns() throws IOException {
        return read(PREFIX, file -> !file.getName().startsWith(PREFIX + run + "-"));
    }

    /**
     * The overwrites of any run that have replaced the target, a partition, together with a folder above it, and whose own
     * files are all still there.
     */
    List<RunEntry> ofOverwritesAbove() throws IOException {
        List<RunEntry> found = new ArrayList<>();
        String partition = "";
        for (Path below = target.root(); PartitionFolders.isPartition(below.getName()); below = below.getParent()) {
            partition = below.getName() + "/" + partition;
            RunTarget above = new RunTarget(target.hadoop(), below.getParent());
            for (RunEntry entry : new RunReceipts(above, run).ofAllRuns()) {
                if (entry.replaces(partition)
                        && !entry.files().isEmpty()
                        && above.missingFiles(entry).isEmpty()) {
                    found.add(entry);
                }
            }
        }
        return found;
    }

    Optional<Path> fileOf(RunEntry entry) throws IOException {
        Path file = pathOf(entry);
        return target.folder().files().exists(file) ? Optional.of(file) : Optional.empty();
    }

    void remove(RunEntry entry) throws IOException {
        target.folder().delete(fileOf(entry).stream().toList());
    }

    /** A user may have the right to a partition alone. */
    private List<RunEntry> ofAllRuns() throws IOException {
        try {
            return read(PREFIX, file -> true);
        } catch (AccessDeniedException | AccessControlException denied) {
            return List.of();
        }
    }

    private List<RunEntry> read(String prefix, Predicate<Path> test) throws IOException {
        List<RunEntry> found = new ArrayList<>();
        for (FileStatus receipt : target.folder().records(prefix)) {
            Path file = receipt.getPath();
            if (test.test(file)) {
                String json = String.join("\n", target.folder().read(file).orElse(List.of()));
                StoredRunEntry.parse(json.getBytes(UTF_8))
                        .ifPresent(stored -> found.add(stored.live(CommitterFolder.jobOf(file), true, false)));
            }
        }
        return found;
    }

    private Path pathOf(RunEntry entry) throws IOException {
        return target.folder().pathOf(PREFIX + run + "-" + entry.job());
    }
}
