package io.evenjoin.spark.shuffle;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.rows.JavaSerialized;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.apache.spark.TaskContext;

/** Frames that carry something other than rows. Each counts as one row. */
public final class Messages {
    private Messages() {}

    /** @param position how many frames come before it in its block */
    public static Frame of(
            Side side, int partition, long position, int bytes, Consumer<ByteBuffer> writer, TaskContext mapper) {
        ByteBuffer payload = ByteBuffer.allocate(bytes + BytesColumn.SLACK_BYTES);
        writer.accept(payload.order(ByteOrder.LITTLE_ENDIAN));
        return Frame.of(side, partition, mapper.partitionId(), position, 1, bytes, SerializedRows.of(payload.array()));
    }

    /** The only frame of its block. */
    public static Frame of(int partition, byte[] bytes, TaskContext mapper) {
        return of(Side.LEFT, partition, 0, bytes.length, payload -> payload.put(bytes), mapper);
    }

    /** Likewise. It is written by Java, since a site's serializer may be Kryo, which cannot write a record. */
    public static Frame ofValue(int partition, Serializable value, TaskContext mapper) {
        return of(partition, new JavaSerialized<>(value).bytes(), mapper);
    }

    public static Object valueOf(Frame frame) {
        return JavaSerialized.deserialize(frame.payload().bytes());
    }

    public static ByteBuffer contentOf(Frame frame) {
        SerializedRows content = frame.payload();
        return ByteBuffer.wrap(content.bytes(), content.from(), content.length())
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
