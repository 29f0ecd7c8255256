package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Location;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.slf4j.LoggerFactory;

/**
 * The files that a folder lacks because an overwrite, dead or alive, is between its two renames. A reader would take
 * the folder, or one of its partitions, for empty.
 */
public final class MissingFiles {
    private final InPlaceOutput output;
    private final FolderOutput folder;
    private final FolderOutput inside;

    MissingFiles(Configuration hadoop, String out) {
        this.output = InPlaceOutput.withoutStatement(hadoop, out);
        this.folder = FolderOutput.of(hadoop, out);
        this.inside = output.stagingOutput();
    }

    /**
     * Restores the files that the folder lacks. Also those that a table lacks of which it is a partition, since that table's
     * jobs have their folders higher up. Returns whether an earlier listing may lack files.
     */
    public static boolean restoreIfAny(Configuration hadoop, Path folder) throws IOException {
        return restoreIfAny(hadoop, folder, true);
    }

    private static boolean restoreIfAny(Configuration hadoop, Path folder, boolean withPartitions) throws IOException {
        boolean above =
                PartitionFolders.isPartition(folder.getName()) && restoreIfAny(hadoop, folder.getParent(), false);
        Optional<MissingFiles> missing = find(hadoop, folder, withPartitions);
        if (missing.isPresent()) {
            missing.get().restore();
        }
        return above || missing.isPresent();
    }

    /** A folder that cannot even be looked at is for the caller's own use of it to fail on. */
    private static Optional<MissingFiles> find(Configuration hadoop, Path folder, boolean withPartitions) {
        try {
            if (!FolderOutput.supports(hadoop, folder)) {
                return Optional.empty();
            }
            MissingFiles files = new MissingFiles(hadoop, folder.toString());
            return files.exist(withPartitions) ? Optional.of(files) : Optional.empty();
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(MissingFiles.class).debug("Could not look for an interrupted overwrite", e);
            return Optional.empty();
        }
    }

    /** Changes nothing and waits for nobody. For a folder that no job has touched, it costs one listing. */
    boolean exist() throws IOException {
        return exist(true);
    }

    private boolean exist(boolean withPartitions) throws IOException {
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
        return withPartitions && !inPartitions(names).isEmpty();
    }

    /** Waits for a live job's second rename, or undoes a dead job's first. Throws if the files are missing even then. */
    void restore() throws IOException {
        output.recover();
        output.requireNothingDisplaced();
        for (MissingFiles partition : inPartitions(inside.store().names())) {
            partition.restore();
        }
        // A live job that has begun since may be between its own renames.
        if (exist() && output.recover() && exist()) {
            throw new EvenJoinException(
                    ErrorCode.JOB_FAILED,
                    "An overwrite has set some of " + folder + " aside, and has not finished.",
                    "Let it finish or kill it. Then read the folder as a user who may write it, which puts the files back.");
        }
    }

    /**
     * An overwrite that names a partition by its path takes that for a whole folder, and has its own folder beside it. If
     * that lies deeper, {@link AncestorMarkers} lead there.
     */
    private List<MissingFiles> inPartitions(List<String> names) throws IOException {
        Set<String> touched = new TreeSet<>();
        for (String name : names) {
            AncestorMarkers.target(name).ifPresent(touched::add);
            Optional<JobFolder> job = JobFolder.owning(inside.store(), name);
            if (job.isPresent()
                    && PartitionFolders.isPartition(job.get().out())
                    && job.get().holdsPrevious()) {
                touched.add(job.get().out());
            }
        }
        return touched.stream()
                .flatMap(partition -> find(folder.hadoop(), Location.child(folder.path(), partition), true).stream())
                .toList();
    }

    private static boolean hasPartitionAside(JobFolder job) throws IOException {
        List<String> replaced = job.moves().map(Moves::replaced).orElse(List.of());
        return new ReplacedPartitions(job.store(), job.staging(), replaced).anyIsMissing()
                || new ReplacedPartitions(job.store(), job.fenced(), replaced).anyIsMissing();
    }
}
