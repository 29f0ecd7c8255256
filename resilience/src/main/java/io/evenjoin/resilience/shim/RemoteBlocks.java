package io.evenjoin.resilience.shim;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.BlockStoreClient;
import org.apache.spark.network.shuffle.DownloadFileManager;

/** Some shuffle blocks, and the executor that has them. */
record RemoteBlocks(String executor, String host, int port, List<String> ids) {
    private static final int FIELDS_BEFORE_IDS = 3;

    /** As a type of the JDK, since Spark's RPC cannot see classes that came with {@code spark.jars}. */
    String[] toMessage() {
        return Stream.concat(Stream.of(executor, host, Integer.toString(port)), ids.stream())
                .toArray(String[]::new);
    }

    static RemoteBlocks ofMessage(String[] fields) {
        List<String> ids = List.of(fields).subList(FIELDS_BEFORE_IDS, fields.length);
        return new RemoteBlocks(fields[0], fields[1], Integer.parseInt(fields[2]), ids);
    }

    /**
     * Fetches them with Spark's own client, and fails as soon as one block does.
     *
     * @param files where Spark is to download the blocks, or null for memory
     * @param taker must retain or copy a buffer to keep it
     */
    CompletableFuture<Void> fetch(BlockStoreClient client, DownloadFileManager files, Executor threads, Taker taker) {
        CompletableFuture<Void> all = new CompletableFuture<>();
        AtomicInteger missing = new AtomicInteger(ids.size());
        BlockFetchingListener listener = new BlockFetchingListener() {
            @Override
            public void onBlockFetchSuccess(String id, ManagedBuffer data) {
                try {
                    taker.take(id, data);
                    if (missing.decrementAndGet() == 0) {
                        all.complete(null);
                    }
                } catch (IOException | RuntimeException | OutOfMemoryError e) {
                    all.completeExceptionally(e);
                }
            }

            @Override
            public void onBlockFetchFailure(String id, Throwable failure) {
                all.completeExceptionally(failure);
            }
        };
        return CompletableFuture.runAsync(
                        () -> client.fetchBlocks(host, port, executor, ids.toArray(String[]::new), listener, files),
                        threads)
                .thenCompose(sent -> all);
    }

    interface Taker {
        void take(String id, ManagedBuffer data) throws IOException;
    }
}
