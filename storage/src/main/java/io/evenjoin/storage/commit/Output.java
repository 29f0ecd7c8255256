package io.evenjoin.storage.commit;

import java.util.Collection;
import java.util.Optional;
import org.apache.hadoop.fs.Path;

/** Where a result is committed: a folder, or a table in a catalog. */
public interface Output {
    /** Refuses an output whose commit could change or destroy one of these. */
    void requireNoOverlap(Collection<Path> inputs);

    /** Refuses now what {@link #begin} would refuse later, or gives the result that it would answer with. Changes nothing. */
    Optional<Committed> preview(JobDescription job, IfExists ifExists);

    /** Answers with the job's result, or lets it begin. */
    BeginResult begin(JobDescription job, IfExists ifExists);

    /** Whether it answers at all. May block for as long as its client retries. */
    boolean isReachable();

    /** As {@link io.evenjoin.storage.store.Store#freeBytes}. */
    long freeBytes(long wantedBytes);
}
