package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.slf4j.LoggerFactory;

/**
 * The files that a folder lacks because an overwrite, dead or alive, is between its two renames. A reader would take
 * the folder, or one of its partitions, for empty. This knows only the jobs that have named this very folder;
 * {@link MissingFileSearch} finds those above and below.
 */
public final class MissingFiles {
    private final InPlaceOutput output;
    private final FolderOutput folder;
    private final FolderOutput inside;
    private final Predicate<String> isRead;

    MissingFiles(Configuration hadoop, String out) {
        this(hadoop, out, partition -> true);
    }

    /** @param isRead tells the partitions that matter. An overwrite that replaces none of them is passed over. */
    private MissingFiles(Configuration hadoop, String out, Predicate<String> isRead) {
        this.isRead = isRead;
        this.output = InPlaceOutput.withoutStatement(hadoop, out);
        this.folder = FolderOutput.of(hadoop, out);
        this.inside = output.stagingOutput();
    }

    /**
     * Restores the files that the folder lacks at any level. Also those that a table lacks of which it is a partition.
     * Returns whether an earlier listing may lack files.
     */
    public static boolean restoreIfAny(Configuration hadoop, Path folder) throws IOException {
        return !new MissingFileSearch(hadoop)
                .inPartitionsOf(Set.of(folder))
                .found()
                .isEmpty();
    }

    /** A folder that is unusable or denied is for the caller's own use of it to fail on. */
    static Optional<MissingFiles> find(Configuration hadoop, Path folder, Predicate<String> isRead) throws IOException {
        try {
            if (!FolderOutput.supports(hadoop, folder)) {
                return Optional.empty();
            }
            MissingFiles files = new MissingFiles(hadoop, folder.toString(), isRead);
            return files.exist() ? Optional.of(files) : Optional.empty();
        } catch (IOException | RuntimeException e) {
            if (StorageFailure.isFault(e)) {
                throw e;
            }
            LoggerFactory.getLogger(MissingFiles.class).debug("Could not look for an interrupted overwrite", e);
            return Optional.empty();
        }
    }

    /** Whether the folder is there, but is not the one that an overwrite has set aside. Changes nothing. */
    static boolean isDisplaced(Configuration hadoop, Path folder) {
        try {
            return !FolderOutput.of(hadoop, folder.toString())
                    .writers()
                    .trusted(job -> job.displaced().isPresent())
                    .isEmpty();
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    /** Changes nothing and waits for nobody. For a folder that no job has touched, it costs one listing. */
    boolean exist() throws IOException {
        List<String> names = inside.store().names();
        if (names.isEmpty()) {
            for (JobFolder job : new DeadJobCleaner(folder.store()).folders()) {
                if (job.out().equals(folder.name()) && job.holdsPrevious() && job.isInSwapWindow()) {
                    return true;
                }
            }
        }
        for (String name : names) {
            Optional<JobFolder> job = JobFolder.owning(inside.store(), name);
            if (job.isPresent() && hasPartitionAside(job.get())) {
                return true;
            }
        }
        return false;
    }

    /** Waits for a live job's second rename, or undoes a dead job's first. Throws if the files are missing even then. */
    void restore() throws IOException {
        output.recover();
        output.requireNothingDisplaced();
        // A live job that has begun since may be between its own renames.
        if (exist() && output.recover() && exist()) {
            throw new EvenJoinException(
                    ErrorCode.JOB_FAILED,
                    "An overwrite has set some of " + folder + " aside, and has not finished.",
                    "Let it finish or kill it. Then read the folder as a user who may write it, which puts the files back.");
        }
    }

    private boolean hasPartitionAside(JobFolder job) throws IOException {
        List<String> replaced = job.moves().map(Moves::replaced).orElse(List.of());
        for (String state : List.of(job.staging(), job.fenced())) {
            ReplacedPartitions partitions = new ReplacedPartitions(job.store(), state, replaced);
            // A partition that another program has made anew looks whole to any later check.
            if ((replaced.stream().anyMatch(isRead) && partitions.anyIsMissing())
                    || partitions.displaced().isPresent()) {
                return true;
            }
        }
        return false;
    }
}
