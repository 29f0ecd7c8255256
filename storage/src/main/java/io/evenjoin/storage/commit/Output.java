package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.DataFile;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** Where a result is committed: a folder, or a table in a catalog. */
public interface Output {
    /** The folder at a path, on a file system or an object store. Throws if no result can be committed to it. */
    static Output folder(Configuration hadoop, String path) {
        return ObjectStoreOutput.holds(path)
                ? new ObjectStoreOutput(hadoop, new Path(path))
                : FolderOutput.of(hadoop, path);
    }

    /** Throws if a commit to this output could change or destroy one of the inputs. */
    void requireNoOverlap(Collection<Path> inputs);

    /**
     * A dry run of {@link #begin}: throws what that would throw, or returns the job's existing result. Changes nothing.
     */
    Optional<Committed> preview(JobDescription job, IfExists ifExists);

    /** What an overwrite would replace now. Changes nothing. */
    default Baseline baseline() {
        return Baseline.NOTHING;
    }

    /** Whether an overwrite that has begun its commit may go on. That commit guards what it has found. */
    default boolean mayReplace(Baseline submitted) {
        return submitted.mayReplace(baseline());
    }

    /** Throws if the commit would delete a file that the baseline lacks, or has in another version. */
    default void requireReplaceable(Baseline submitted, List<DataFile> written) {}

    /** Whether the caller must call {@link #requireReplaceable} at this step of the commit. */
    default boolean isComparedAt(CommitStep step) {
        return step == CommitStep.CHECKED;
    }

    /** Returns the job's existing result, or a commit for the job to write to. */
    BeginResult begin(JobDescription job, IfExists ifExists);

    /**
     * Puts back what a dead job has set aside, for a statement that is about to list this output as an input. Returns
     * whether an earlier listing may lack files.
     */
    default boolean recover() {
        return false;
    }

    /** Whether the file system or catalog responds. May block for as long as its client retries. */
    boolean isReachable();

    /** The free space, as {@link io.evenjoin.storage.store.Store#freeBytes} defines it. */
    long freeBytes(long wantedBytes);
}
