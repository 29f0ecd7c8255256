package io.evenjoin.benchmarks;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchDeserializer;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import java.util.Map;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;

/** Turning a column batch into the bytes of a shuffle's frame, and back. */
@OperationsPerInvocation(SerializationBenchmark.ROWS)
public class SerializationBenchmark extends KernelBenchmark {
    static final int ROWS = 4096;

    private final Batch batch = Rows.of(Side.LEFT, ROWS, row -> row);
    private final SerializedRows serialized = SerializedRows.of(BatchSerializer.serialize(batch));
    private final BatchDeserializer deserializer = new BatchDeserializer(Map.of());

    @Benchmark
    public byte[] serialize() {
        return BatchSerializer.serialize(batch);
    }

    @Benchmark
    public Batch deserialize() {
        return deserializer.deserialize(serialized);
    }
}
