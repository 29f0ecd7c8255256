package io.evenjoin.core.task;

import io.evenjoin.core.batch.Volume;
import java.io.Serializable;
import java.util.List;

/** Some rows of an input's files, which any task can scan, and which are the same each time. */
public interface Split extends Serializable {
    /** Returns the size of the rows as batches, as the files' footers give it. A filter in the scan may leave fewer. */
    Volume size();

    /** Returns the workers or hosts that have the rows on their own disks. */
    List<String> locations();
}
