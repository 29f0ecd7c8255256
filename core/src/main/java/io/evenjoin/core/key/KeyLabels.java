package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;

/** Formats a row's key as text for reports. Only the code that made the batch knows its SQL types. */
@FunctionalInterface
public interface KeyLabels {
    String of(Batch batch, int row);
}
