package io.evenjoin.spark.shim;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;
import org.apache.spark.storage.ShuffleIndexBlockId;

/**
 * The file that one attempt of a mapper has written. The public API serves it only once its whole stage has ended, and a
 * block at a time.
 *
 * @param server the executor that has it, with the port of the shuffle service if there is one
 */
public record MapOutputFile(int shuffle, long attempt, String server, String host, int port) implements Serializable {
    /** Takes bytes that are valid only during the call. */
    public interface Taker {
        void take(ByteBuffer bytes) throws IOException;
    }

    /** The file of this task, once it has been written. */
    public static MapOutputFile of(int shuffle, TaskContext task) {
        BlockManagerId server = SparkEnv.get().blockManager().shuffleServerId();
        return new MapOutputFile(shuffle, task.taskAttemptId(), server.executorId(), server.host(), server.port());
    }

    public static MapOutputFile readFrom(DataInput input) throws IOException {
        return new MapOutputFile(input.readInt(), input.readLong(), input.readUTF(), input.readUTF(), input.readInt());
    }

    /** Undoes the encryption and the compression that Spark gives each block. */
    public static InputStream open(InputStream block) {
        return SparkEnv.get().serializerManager().wrapStream(new ShuffleBlockId(0, 0, 0), block);
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(shuffle);
        output.writeLong(attempt);
        output.writeUTF(server);
        output.writeUTF(host);
        output.writeInt(port);
    }

    /** On its own executor, returns where each block begins, and where the last one ends. */
    public LongBuffer offsets() throws IOException {
        var index = new ShuffleIndexBlockId(shuffle, attempt, 0);
        return ByteBuffer.wrap(Files.readAllBytes(SparkEnv.get()
                        .blockManager()
                        .diskBlockManager()
                        .getFile(index)
                        .toPath()))
                .asLongBuffer();
    }

    /** Fetches the blocks {@code [from, to)} in one transfer, as they are stored. Spark's own time-outs end the wait. */
    public void fetch(int from, int to, Taker taker) throws IOException, InterruptedException {
        BlockManager blocks = SparkEnv.get().blockManager();
        var range = new ShuffleBlockBatchId(shuffle, attempt, from, to);
        ManagedBuffer buffer = server.equals(blocks.blockManagerId().executorId())
                ? blocks.getLocalBlockData(range)
                : receive(blocks, range);
        try {
            taker.take(buffer.nioByteBuffer());
        } finally {
            buffer.release();
        }
    }

    private ManagedBuffer receive(BlockManager blocks, ShuffleBlockBatchId range)
            throws IOException, InterruptedException {
        CompletableFuture<ManagedBuffer> arrival = new CompletableFuture<>();
        BlockFetchingListener listener = new BlockFetchingListener() {
            @Override
            public void onBlockFetchSuccess(String id, ManagedBuffer data) {
                if (!arrival.complete(data.retain())) {
                    data.release();
                }
            }

            @Override
            public void onBlockFetchFailure(String id, Throwable failure) {
                arrival.completeExceptionally(failure);
            }
        };
        try {
            blocks.blockStoreClient().fetchBlocks(host, port, server, new String[] {range.name()}, listener, null);
            return arrival.get();
        } catch (ExecutionException failed) {
            throw new IOException("Cannot fetch " + range + " from " + host, failed.getCause());
        } catch (InterruptedException stopped) {
            var unused = arrival.thenAccept(ManagedBuffer::release);
            throw stopped;
        }
    }
}
