package io.evenjoin.spark.property;

import static org.junit.jupiter.api.Assertions.assertAll;

import io.evenjoin.core.key.Key;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * The random source of one case of a property. {@code -Dseed=N} replays a case; {@code -Dcases=N}
 * and {@code -DfirstSeed=N} explore further.
 */
public final class Dice {
    /** The default build runs only a share of the cases, and the profile {@code all} runs every one. */
    private static final int ONE_CASE_IN = Integer.getInteger("oneCaseIn", 1);

    /** Which of those shares this run takes, so that each version of Spark can try other cases. */
    private static final long SHARE = Long.getLong("share", 0);

    private final long seed;
    private final Random random;

    private Dice(long seed) {
        this.seed = seed;
        random = new Random(Key.mix(seed));
    }

    /** Tries every case, and fails with all that did. */
    public static void check(int cases, int threads, Consumer<Dice> property) {
        long first = Long.getLong("firstSeed", 0) + SHARE * cases(cases);
        LongStream seeds = Long.getLong("seed") != null
                ? LongStream.of(Long.getLong("seed"))
                : LongStream.range(first, first + cases(cases));
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        List<CompletableFuture<Void>> runs = seeds.mapToObj(
                        seed -> CompletableFuture.runAsync(() -> check(seed, property), pool))
                .toList();
        pool.shutdown();
        assertAll(runs.stream().map(run -> run::join));
    }

    /** How many of a property's cases this run tries. */
    public static int cases(int all) {
        return Integer.getInteger("cases", all / ONE_CASE_IN);
    }

    /** Whether a test may expect that its cases, taken together, have reached every path. */
    public static boolean runsAllCases() {
        return Long.getLong("seed") == null && ONE_CASE_IN == 1;
    }

    private static void check(long seed, Consumer<Dice> property) {
        try {
            property.accept(new Dice(seed));
        } catch (Exception | AssertionError e) {
            throw new AssertionError("Replay with -Dseed=" + seed + ": " + e.getMessage(), e);
        }
    }

    public long seed() {
        return seed;
    }

    @SafeVarargs
    public final <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    public boolean oneIn(int cases) {
        return random.nextInt(cases) == 0;
    }

    public long number() {
        return random.nextLong();
    }
}
