package io.evenjoin.core.batch;

import java.io.Serializable;
import java.util.function.Function;

/** One value for each side. */
public record Both<T>(T left, T right) implements Serializable {
    public static <T> Both<T> of(Function<Side, T> value) {
        return new Both<>(value.apply(Side.LEFT), value.apply(Side.RIGHT));
    }

    public T on(Side side) {
        return side.of(left, right);
    }

    public <U> Both<U> map(Function<T, U> function) {
        return new Both<>(function.apply(left), function.apply(right));
    }
}
