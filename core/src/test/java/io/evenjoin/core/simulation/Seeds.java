package io.evenjoin.core.simulation;

import io.evenjoin.core.key.Key;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;

/** The seeds of a property's cases. {@code -Dseed=N} replays one, and {@code -Dcases=N} explores further. */
final class Seeds {
    /** The default build runs only a share of the cases, and the profile {@code all} runs every one. */
    private static final int ONE_CASE_IN = Integer.getInteger("oneCaseIn", 1);

    private Seeds() {}

    /** Returns the result of each case. A failure says how to replay it. */
    static <T> List<T> check(int cases, Function<Random, T> property) {
        return check(cases, 0, property);
    }

    /** The same for a later series of as many seeds. */
    static <T> List<T> check(int cases, int series, Function<Random, T> property) {
        Long only = Long.getLong("seed");
        long count = Integer.getInteger("cases", cases / ONE_CASE_IN);
        long first = Long.getLong("firstSeed", 0) + series * count;
        return (only == null ? LongStream.range(first, first + count) : LongStream.of(only))
                .parallel()
                .mapToObj(seed -> check(seed, property))
                .toList();
    }

    /** Whether a test may expect that its cases, taken together, have reached every path. */
    static boolean runsAllCases() {
        return Long.getLong("seed") == null && ONE_CASE_IN == 1;
    }

    @SafeVarargs
    static <T> T pick(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static <T> T check(long seed, Function<Random, T> property) {
        try {
            return property.apply(new Random(Key.mix(seed)));
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("Replay with -Dseed=" + seed + ": " + e.getMessage(), e);
        }
    }
}
