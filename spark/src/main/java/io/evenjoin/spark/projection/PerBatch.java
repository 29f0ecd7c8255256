package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import java.util.function.Function;

/** Remembers a value for the latest batch, because consecutive output batches often point into the same one. */
public final class PerBatch<T> {
    private final Function<Batch, T> function;
    private Batch latest;
    private T value;

    public PerBatch(Function<Batch, T> function) {
        this.function = function;
    }

    @SuppressWarnings("ReferenceEquality") // A batch that is built again is a new object, even over the same arrays.
    public T of(Batch batch) {
        if (batch != latest) {
            value = function.apply(batch);
            latest = batch;
        }
        return value;
    }
}
