package io.evenjoin.spark.write;

import io.evenjoin.storage.commit.InputDescription;
import org.apache.hadoop.fs.Path;

/**
 * A relation, or its file index, that knows its version without a listing, as a table at one
 * snapshot does.
 */
public interface VersionedRelation {
    InputDescription version();

    /** The folder that its files are under. */
    Path root();
}
