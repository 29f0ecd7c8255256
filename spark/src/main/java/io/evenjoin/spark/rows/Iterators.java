package io.evenjoin.spark.rows;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Iterators that read nothing ahead. A stream's iterator buffers, and our batches reuse their arrays. */
public final class Iterators {
    private Iterators() {}

    public static <A, B> Iterator<B> map(Iterator<A> items, Function<A, B> function) {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return items.hasNext();
            }

            @Override
            public B next() {
                return function.apply(items.next());
            }
        };
    }

    public static <A, B> Iterator<B> flatMap(Iterator<A> items, Function<A, Iterator<B>> function) {
        return new Iterator<>() {
            private Iterator<B> current = Collections.emptyIterator();

            @Override
            public boolean hasNext() {
                while (!current.hasNext() && items.hasNext()) {
                    current = function.apply(items.next());
                }
                return current.hasNext();
            }

            @Override
            public B next() {
                return hasNext()
                        ? current.next()
                        : Collections.<B>emptyIterator().next();
            }
        };
    }

    /** Runs the action once, when the items are exhausted. */
    public static <A> Iterator<A> thenRun(Iterator<A> items, Runnable action) {
        Supplier<Iterator<A>> end = () -> {
            action.run();
            return Collections.emptyIterator();
        };
        return flatMap(List.<Supplier<Iterator<A>>>of(() -> items, end).iterator(), Supplier::get);
    }
}
