package io.evenjoin.core.result;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** A stream of pieces that makes each only when asked. Unlike an iterator it never looks ahead, so arrays are reused. */
@FunctionalInterface
public interface OutputBatches {
    OutputBatches NONE = () -> null;

    /** The next piece, or {@code null} from the end on. */
    OutputBatch next();

    /** The pieces of each item in turn. An item is not opened until the one before it is exhausted. */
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

    default OutputBatches thenRun(Runnable action) {
        return then(() -> {
            action.run();
            return NONE;
        });
    }
}
