package io.evenjoin.spark.write;

import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.parquet.DataFile;
import java.util.List;

/** A write whose join has run, and whose files wait to be published. */
public record StagedJoin(Begun begun, JoinOutcome<? extends List<DataFile>> outcome) implements AutoCloseable {
    /** A commit that has begun, and the sinks that write its files. */
    public record Begun(PendingCommit commit, StagingSinks sinks) {}

    /** Removes the files, unless they have been published or may have been. */
    @Override
    public void close() {
        begun.commit().close();
    }
}
