package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.shim.MapStage;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.nio.ByteBuffer;
import org.apache.spark.serializer.DeserializationStream;
import org.apache.spark.serializer.SerializationStream;
import org.apache.spark.serializer.Serializer;
import org.apache.spark.serializer.SerializerInstance;
import org.apache.spark.unsafe.Platform;
import org.slf4j.LoggerFactory;
import scala.reflect.ClassTag;

/**
 * Writes frames to Spark's shuffle. The key is left out, because the frame's header has its partition.
 * Spark recognises the end of a stream and a failed fetch by their IOException, so those are thrown unwrapped.
 */
public final class FrameSerializer extends Serializer implements Serializable {
    private static final long serialVersionUID = 1;

    private final ShuffleCompression compression;

    FrameSerializer(ShuffleCompression compression) {
        this.compression = compression;
    }

    @Override
    public boolean supportsRelocationOfSerializedObjects() {
        return true;
    }

    @Override
    public SerializerInstance newInstance() {
        return new Instance();
    }

    private final class Instance extends SerializerInstance {
        @Override
        public SerializationStream serializeStream(OutputStream output) {
            return new Writer(new DataOutputStream(output), compression.newCodec());
        }

        @Override
        public DeserializationStream deserializeStream(InputStream input) {
            return new Reader(new DataInputStream(input), compression.newCodec());
        }

        @Override
        public <T> ByteBuffer serialize(T value, ClassTag<T> tag) {
            throw new UnsupportedOperationException("streams only");
        }

        @Override
        public <T> T deserialize(ByteBuffer bytes, ClassTag<T> tag) {
            throw new UnsupportedOperationException("streams only");
        }

        @Override
        public <T> T deserialize(ByteBuffer bytes, ClassLoader loader, ClassTag<T> tag) {
            throw new UnsupportedOperationException("streams only");
        }
    }

    private static final class Writer extends SerializationStream {
        private final DataOutputStream output;
        private final Frame.Codec codec;

        Writer(DataOutputStream output, Frame.Codec codec) {
            this.codec = codec;
            this.output = output;
        }

        @Override
        public <T> SerializationStream writeKey(T partition, ClassTag<T> tag) {
            return this;
        }

        @Override
        public <T> SerializationStream writeObject(T frame, ClassTag<T> tag) {
            unwrapped(() -> ((Frame) frame).writeTo(output, codec));
            return this;
        }

        @Override
        public void flush() {
            unwrapped(output::flush);
        }

        @Override
        public void close() {
            unwrapped(output::close);
        }
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static final class Reader extends DeserializationStream {
        private final DataInputStream input;
        private final Frame.Codec codec;

        Reader(DataInputStream input, Frame.Codec codec) {
            this.codec = codec;
            this.input = input;
        }

        @Override
        public <T> T readKey(ClassTag<T> tag) {
            return null;
        }

        @Override
        public <T> T readObject(ClassTag<T> tag) {
            try {
                return (T) Frame.readFrom(input, codec);
            } catch (IOException e) {
                Platform.throwException(isDamage(e) ? endAt(e) : e);
                throw new AssertionError("not reached", e);
            }
        }

        /**
         * A worker's file that cannot be read is as good as damaged. A remote shuffle service must see its own errors,
         * since it has its own ways to recover.
         */
        private static boolean isDamage(IOException failure) {
            return failure instanceof Frame.DamagedException
                    || (!(failure instanceof EOFException) && !MapStage.isShuffleRemote());
        }

        /**
         * Ends the stream, so that {@link ShuffleBlockReader} misses an end marker. Only it knows whose output is
         * damaged.
         */
        private static EOFException endAt(IOException damage) {
            LoggerFactory.getLogger(FrameSerializer.class).warn("A shuffle block cannot be read", damage);
            return new EOFException();
        }

        @Override
        public void close() {
            unwrapped(input::close);
        }
    }

    private interface Io {
        void run() throws IOException;
    }

    private static void unwrapped(Io io) {
        try {
            io.run();
        } catch (IOException e) {
            Platform.throwException(e);
        }
    }
}
