package io.evenjoin.core.result;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** A stream of pieces that makes each only when asked. Unlike an iterator it never looks ahead, so arrays are reused. */
@FunctionalInterface
public interface Pieces {
    Pieces NONE = () -> null;

    /** The next piece, or {@code null} from the end on. */
    Piece next();

    /** The pieces of each item in turn. An item is not opened until the one before it is exhausted. */
    static <T> Pieces ofEach(Iterable<T> items, Function<T, Pieces> open) {
        Iterator<T> remaining = items.iterator();
        return new Pieces() {
            private Pieces current = NONE;

            @Override
            public Piece next() {
                Piece piece = current.next();
                while (piece == null && remaining.hasNext()) {
                    current = NONE; // Lets go of its batches before the next ones are loaded.
                    current = open.apply(remaining.next());
                    piece = current.next();
                }
                return piece;
            }
        };
    }

    default Pieces then(Supplier<Pieces> rest) {
        return ofEach(List.<Supplier<Pieces>>of(() -> this, rest), Supplier::get);
    }

    default Pieces thenRun(Runnable action) {
        return then(() -> {
            action.run();
            return NONE;
        });
    }
}
