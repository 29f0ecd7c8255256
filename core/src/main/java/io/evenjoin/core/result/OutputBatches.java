package io.evenjoin.core.result;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A lazy stream of output batches. Unlike an iterator it never looks ahead, so that arrays can be reused. */
@FunctionalInterface
public interface OutputBatches {
    OutputBatches NONE = () -> null;

    /** Returns the next output batch, or {@code null} at the end and after it. */
    OutputBatch next();

    /** Concatenates the output of each item. An item is not opened until the previous one is exhausted. */
    static <T> OutputBatches ofEach(Iterable<T> items, Function<T, OutputBatches> open) {
        Iterator<T> remaining = items.iterator();
        return new OutputBatches() {
            private OutputBatches current = NONE;

            @Override
            public OutputBatch next() {
                OutputBatch output = current.next();
                while (output == null && remaining.hasNext()) {
                    current = NONE; // Lets go of its batches before the next ones are loaded.
                    current = open.apply(remaining.next());
                    output = current.next();
                }
                return output;
            }
        };
    }

    default OutputBatches then(Supplier<OutputBatches> rest) {
        return ofEach(List.<Supplier<OutputBatches>>of(() -> this, rest), Supplier::get);
    }

    /** Returns these output batches, each followed by the one that {@code follower} makes of it. */
    default OutputBatches eachFollowedBy(UnaryOperator<OutputBatch> follower) {
        OutputBatches own = this;
        return new OutputBatches() {
            private OutputBatch latest;

            @Override
            public OutputBatch next() {
                OutputBatch output = latest == null ? own.next() : follower.apply(latest);
                latest = latest == null ? output : null;
                return output;
            }
        };
    }

    default void forEach(Consumer<OutputBatch> taker) {
        for (OutputBatch output = next(); output != null; output = next()) {
            taker.accept(output);
        }
    }

    default OutputBatches thenRun(Runnable action) {
        return then(() -> {
            action.run();
            return NONE;
        });
    }
}
