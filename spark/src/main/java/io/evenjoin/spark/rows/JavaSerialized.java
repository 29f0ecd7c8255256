package io.evenjoin.spark.rows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import org.apache.commons.io.input.ClassLoaderObjectInputStream;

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

    /** Finds classes as Spark does. Inside one of Spark's own objects, Java alone would not look in the application's jars. */
    public static Object deserialize(byte[] bytes) {
        ClassLoader loader = Thread.currentThread().getContextClassLoader();
        try (ObjectInputStream input = new ClassLoaderObjectInputStream(loader, new ByteArrayInputStream(bytes))) {
            return input.readObject();
        } catch (IOException | ClassNotFoundException e) {
            throw new IllegalStateException("The driver and the executors have different jars", e);
        }
    }
}
