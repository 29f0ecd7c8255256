package io.evenjoin.benchmarks;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Side;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;

/** Turning a column batch into the bytes of a shuffle's frame, and back. */
@OperationsPerInvocation(SerializationBenchmark.ROWS)
public class SerializationBenchmark extends KernelBenchmark {
    static final int ROWS = 4096;

    private final Batch batch = Rows.of(Side.LEFT, ROWS, row -> row);
    private final BatchSerializer serializer = new BatchSerializer();
    private final byte[] serialized = serializer.serialize(batch, 0, ROWS);
    private final BatchBuilder builder = new BatchBuilder(Rows.TYPES, ROWS);

    @Benchmark
    public byte[] serialize() {
        return serializer.serialize(batch, 0, ROWS);
    }

    @Benchmark
    public Batch deserialize() {
        builder.clear();
        builder.deserialize(serialized, ROWS);
        return builder.build();
    }
}
