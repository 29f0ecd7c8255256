package io.evenjoin.core.result;

import java.util.function.Consumer;

/**
 * What stands between the join and its sink: computed columns, filters and lookups. It turns output batches into output
 * batches, so a tile can stay a tile. A computed column is appended to the batch of one side. For use in one task.
 */
@FunctionalInterface
public interface Projection {
    Projection NONE = (rows, next) -> next.accept(rows);

    /**
     * Hands on what becomes of these rows, in any number of output batches. Each is valid until {@code next} returns.
     */
    void apply(OutputBatch rows, Consumer<OutputBatch> next);

    /** Hands on any rows that it has held back. */
    default void finish(Consumer<OutputBatch> next) {}

    default Projection andThen(Projection after) {
        Projection before = this;
        return new Projection() {
            @Override
            public void apply(OutputBatch rows, Consumer<OutputBatch> next) {
                before.apply(rows, projected -> after.apply(projected, next));
            }

            @Override
            public void finish(Consumer<OutputBatch> next) {
                before.finish(projected -> after.apply(projected, next));
                after.finish(next);
            }
        };
    }
}
