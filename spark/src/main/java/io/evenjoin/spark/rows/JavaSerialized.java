package io.evenjoin.spark.rows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;

/**
 * A value as Java serialises it. Spark may be set to carry partitions and results with Kryo, which fails on records.
 */
public final class JavaSerialized<T> implements Serializable {
    private static final long serialVersionUID = 1;

    private final byte[] bytes;

    public JavaSerialized(T value) {
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        try (ObjectOutputStream output = new ObjectOutputStream(buffer)) {
            output.writeObject(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        bytes = buffer.toByteArray();
    }

    public byte[] bytes() {
        return bytes;
    }

    @SuppressWarnings("unchecked")
    public T deserialize() {
        return (T) deserialize(bytes);
    }

    public static Object deserialize(byte[] bytes) {
        try (ObjectInputStream input = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
            return input.readObject();
        } catch (IOException | ClassNotFoundException e) {
            throw new IllegalStateException("The driver and the executors have different jars", e);
        }
    }
}
