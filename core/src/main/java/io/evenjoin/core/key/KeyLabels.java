package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;

/** Shows a row's key to a person. Only the code that made the batch knows its types. */
@FunctionalInterface
public interface KeyLabels {
    String of(Batch batch, int row);
}
