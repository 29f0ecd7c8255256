package io.evenjoin.resilience.shim;

import io.evenjoin.resilience.detector.PortProbe;
import io.evenjoin.resilience.fetch.FetchRequest;
import io.evenjoin.resilience.fetch.HedgedFetcher;
import io.evenjoin.resilience.fetch.Proxy;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.BlockStoreClient;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.network.shuffle.checksum.Cause;

/** The client that Spark's block fetcher calls during one read. It hands each request to the {@link HedgedFetcher}. */
final class HedgedBlockClient extends BlockStoreClient {
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(700);

    private final ExecutorServices executor;
    private final Set<Long> bulkyMaps;

    /** @param bulkyMaps the ids of the map tasks whose share of this read is too large for a proxy */
    HedgedBlockClient(ExecutorServices executor, Set<Long> bulkyMaps) {
        this.executor = executor;
        this.bulkyMaps = bulkyMaps;
    }

    @Override
    public void fetchBlocks(
            String host,
            int port,
            String holder,
            String[] ids,
            BlockFetchingListener listener,
            DownloadFileManager files) {
        Request request = new Request(new RemoteBlocks(holder, host, port, List.of(ids)), listener, files);
        var unused = executor.fetcher.fetch(request).whenComplete((done, failure) -> {
            if (failure != null) {
                request.fail(failure);
            }
        });
    }

    @Override
    public Cause diagnoseCorruption(
            String host, int port, String holder, int shuffle, long map, int reduce, long checksum, String algorithm) {
        return executor.client.diagnoseCorruption(host, port, holder, shuffle, map, reduce, checksum, algorithm);
    }

    /** The connections belong to Spark's own client. */
    @Override
    public void close() {}

    /** Tells Spark's listener of each block exactly once, however many attempts bring it. */
    private final class Request implements FetchRequest {
        private final RemoteBlocks blocks;
        private final BlockFetchingListener listener;
        private final DownloadFileManager files;
        private final Set<String> settled = ConcurrentHashMap.newKeySet();

        Request(RemoteBlocks blocks, BlockFetchingListener listener, DownloadFileManager files) {
            this.blocks = blocks;
            this.listener = listener;
            this.files = files;
        }

        @Override
        public String holder() {
            return blocks.executor();
        }

        /** A block's name is {@code shuffle_SHUFFLE_MAP_REDUCE}, with one more number for a range of them. */
        @Override
        public boolean fitsProxy() {
            return bulkyMaps.isEmpty()
                    || blocks.ids().stream().noneMatch(id -> bulkyMaps.contains(Long.parseLong(id.split("_", -1)[2])));
        }

        @Override
        public CompletableFuture<?> attemptDirectly() {
            return blocks.fetch(executor.client, files, executor.threads, this::deliver);
        }

        @Override
        public CompletableFuture<?> attemptThrough(Proxy proxy) {
            return executor.fetchProxy.ask(proxy, blocks).thenAccept(fetched -> {
                for (int i = 0; i < fetched.length; i++) {
                    deliver(blocks.ids().get(i), new NioManagedBuffer(ByteBuffer.wrap(fetched[i])));
                }
            });
        }

        @Override
        public CompletableFuture<Boolean> probe() {
            return CompletableFuture.supplyAsync(this::acceptsConnection, executor.threads);
        }

        private boolean acceptsConnection() {
            return PortProbe.accepts(new InetSocketAddress(blocks.host(), blocks.port()), PROBE_TIMEOUT);
        }

        private void deliver(String id, ManagedBuffer data) {
            if (settled.add(id)) {
                listener.onBlockFetchSuccess(id, data);
            }
        }

        void fail(Throwable failure) {
            blocks.ids().stream().filter(settled::add).forEach(id -> listener.onBlockFetchFailure(id, failure));
        }
    }
}
