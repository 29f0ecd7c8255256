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

    private final FolderOutput folder;
    private final FolderOutput stagingOutput;

    AppendOutput(FolderOutput folder, FolderOutput stagingOutput) {
        this.folder = folder;
        this.stagingOutput = stagingOutput;
    }

    public static AppendOutput of(Configuration hadoop, String out) {
        return new AppendOutput(FolderOutput.of(hadoop, out), FolderOutput.of(hadoop, out + "/" + NAME));
    }

    /**
     * The error for an append whose outcome is unknown. The usual advice, to run the job again, could add rows twice.
     */
    public static EvenJoinException unknown(Object out, Exception failure) {
        return new EvenJoinException(
                ErrorCode.COMMIT_UNKNOWN,
                "The append to " + out + " may or may not be complete.",
                "Run it again unless all its rows are there. A rerun on the same input replaces the rows of an incomplete append.",
                failure);
    }

    @Override
    public void requireNoOverlap(Collection<Path> inputs) {
        folder.requireNoOverlap(inputs);
    }

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        return Optional.empty();
    }

    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        try {
            new DeadJobCleaner(stagingOutput.store()).cleanUp();
            return new AppendCommit(this, StagedResult.begin(stagingOutput, job));
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    @Override
    public boolean isReachable() {
        return stagingOutput.isReachable();
    }

    @Override
    public long freeBytes(long wantedBytes) {
        return stagingOutput.freeBytes(wantedBytes);
    }

    @Override
    public String toString() {
        return folder.toString();
    }
}
