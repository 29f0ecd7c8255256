package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** An existing folder that a result is added to, by an {@link AppendCommit}. */
public final class AppendOutput implements Output {
    /** An append's {@link JobFolder} lies inside the folder, and is named as if for an output of this name. */
    static final String NAME = "_append";

    private final FolderOutput whole;
    private final FolderOutput inside;

    AppendOutput(FolderOutput whole, FolderOutput inside) {
        this.whole = whole;
        this.inside = inside;
    }

    public static AppendOutput of(Configuration hadoop, String out) {
        return new AppendOutput(FolderOutput.of(hadoop, out), FolderOutput.of(hadoop, out + "/" + NAME));
    }

    /** The usual remedy for an unknown outcome, to run the job again in any case, could add its rows twice. */
    public static EvenJoinException unknown(Object out, Exception failure) {
        return new EvenJoinException(
                ErrorCode.COMMIT_UNKNOWN,
                "The append to " + out + " may or may not be complete.",
                "Run it again unless all its rows are there. The next append removes those of an incomplete one.",
                failure);
    }

    @Override
    public void requireNoOverlap(Collection<Path> inputs) {
        whole.requireNoOverlap(inputs);
    }

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        return Optional.empty();
    }

    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        try {
            new DeadJobCleaner(inside.store()).sweep();
            return new AppendCommit(this, StagedResult.begin(inside, job));
        } catch (IOException e) {
            throw StorageFailure.opening(whole, e);
        }
    }

    @Override
    public boolean isReachable() {
        return inside.isReachable();
    }

    @Override
    public long freeBytes(long wantedBytes) {
        return inside.freeBytes(wantedBytes);
    }

    @Override
    public String toString() {
        return whole.toString();
    }
}
