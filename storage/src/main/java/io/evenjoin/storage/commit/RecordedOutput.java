package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.DataFile;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.hadoop.fs.Path;

/**
 * A folder under a run id.
 *
 * @param previewing takes the place of the folder's own {@link #preview}
 * @param beginning takes the place of the folder's own {@link #begin}, and gives a {@link RecordedCommit}
 */
record RecordedOutput(
        Output folder,
        BiFunction<JobDescription, IfExists, Optional<Committed>> previewing,
        BiFunction<JobDescription, IfExists, BeginResult> beginning)
        implements Output {
    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        return beginning.apply(job, ifExists);
    }

    @Override
    public void requireNoOverlap(Collection<Path> inputs) {
        folder.requireNoOverlap(inputs);
    }

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        return previewing.apply(job, ifExists);
    }

    @Override
    public Baseline baseline() {
        return folder.baseline();
    }

    @Override
    public boolean mayReplace(Baseline submitted) {
        return folder.mayReplace(submitted);
    }

    @Override
    public void requireReplaceable(Baseline submitted, List<DataFile> written) {
        folder.requireReplaceable(submitted, written);
    }

    @Override
    public boolean isComparedAt(CommitStep step) {
        return folder.isComparedAt(step);
    }

    @Override
    public boolean recover() {
        return folder.recover();
    }

    @Override
    public boolean isReachable() {
        return folder.isReachable();
    }

    @Override
    public long freeBytes(long wantedBytes) {
        return folder.freeBytes(wantedBytes);
    }

    @Override
    public String toString() {
        return folder.toString();
    }
}
