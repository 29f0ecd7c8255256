package io.evenjoin.benchmarks;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyHash;
import java.util.Random;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** Hashing keys, and grouping the rows of both sides by key. A key has about two rows on each side. */
public class KeyBenchmark extends KernelBenchmark {
    private static final int ROWS = 16_384;

    @Param({"number", "text"})
    public String keyType;

    private final KeyHash hash = KeyHash.of(1);
    private final long[] hashes = new long[ROWS];
    private Key key;
    private Both<Batch> batches;

    @Setup
    public void generate() {
        Random random = new Random(1);
        key = Rows.key(keyType.equals("number") ? Rows.NUMBER_KEY : Rows.TEXT_KEY);
        batches = Both.of(side -> Rows.of(side, ROWS, row -> random.nextInt(ROWS / 2)));
    }

    @Benchmark
    @OperationsPerInvocation(ROWS)
    public long[] hash() {
        hash.hash(key, batches.left(), hashes);
        return hashes;
    }

    @Benchmark
    @OperationsPerInvocation(2 * ROWS)
    public KeyGroups group() {
        return KeyGroups.of(batches, new Both<>(key, key), hash);
    }
}
