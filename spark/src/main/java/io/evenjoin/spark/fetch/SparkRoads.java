package io.evenjoin.spark.fetch;

import io.evenjoin.storage.store.Daemons;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.rpc.RpcAddress;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.storage.BlockManagerId;
import scala.PartialFunction;
import scala.jdk.javaapi.FutureConverters;
import scala.reflect.ClassTag;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/** Spark's block transfer for the direct road, and its RPC for a relay's. Both prove the secret and encrypt as Spark is set to. */
final class SparkRoads implements Roads, RpcEndpoint {
    private static final String NAME = "evenjoin-relay";
    private static final int KNOCK_MILLIS = 700;

    /** Spark connects on the caller's thread, which a silent peer holds for seconds. */
    private final Executor callers = Executors.newCachedThreadPool(Daemons.named("evenjoin-fetch"));

    private final Map<Relays.Address, CompletableFuture<RpcEndpointRef>> relays = new ConcurrentHashMap<>();
    private final SparkEnv spark;
    private final RpcEnv rpc;

    /** Listens on the next free port after the block manager's. */
    SparkRoads(SparkEnv spark) {
        this.spark = spark;
        BlockManagerId self = spark.blockManager().blockManagerId();
        int firstPort = spark.conf().getInt("spark.blockManager.port", 0);
        rpc = RpcEnv.create(NAME, self.host(), self.host(), firstPort, spark.conf(), spark.securityManager(), 1, false);
    }

    Relays.Address serve() {
        RpcAddress address = rpc.setupEndpoint(NAME, this).address();
        return new Relays.Address(spark.executorId(), address.host(), address.port());
    }

    @Override
    public CompletableFuture<byte[][]> direct(Errand errand) {
        Collector collector = new Collector(errand);
        String[] ids = errand.blockIds().toArray(String[]::new);
        return CompletableFuture.runAsync(
                        () -> spark.blockManager()
                                .blockStoreClient()
                                .fetchBlocks(errand.host(), errand.port(), errand.executor(), ids, collector, null),
                        callers)
                .thenCompose(sent -> collector.all);
    }

    @Override
    public CompletableFuture<Boolean> isOpen(Errand errand) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (Socket socket = new Socket()) {
                        socket.connect(new InetSocketAddress(errand.host(), errand.port()), KNOCK_MILLIS);
                        return true;
                    } catch (IOException e) {
                        return false;
                    }
                },
                callers);
    }

    @Override
    public void prepare(Relays.Address relay) {
        var unused = connect(relay);
    }

    @Override
    public CompletableFuture<byte[][]> through(Relays.Address relay, Errand errand) {
        return connect(relay)
                .thenCompose(peer ->
                        FutureConverters.asJava(peer.<byte[][]>ask(errand.pack(), ClassTag.apply(byte[][].class))));
    }

    @Override
    public PartialFunction<Object, BoxedUnit> receiveAndReply(RpcCallContext caller) {
        return new AbstractPartialFunction<>() {
            @Override
            public boolean isDefinedAt(Object message) {
                return message instanceof String[];
            }

            @Override
            public BoxedUnit apply(Object message) {
                var unused = direct(Errand.unpack((String[]) message)).whenComplete((blocks, failure) -> {
                    if (failure == null) {
                        caller.reply(blocks);
                    } else {
                        caller.sendFailure(failure);
                    }
                });
                return BoxedUnit.UNIT;
            }
        };
    }

    @Override
    public RpcEnv rpcEnv() {
        return rpc;
    }

    private CompletableFuture<RpcEndpointRef> connect(Relays.Address relay) {
        RpcAddress address = new RpcAddress(relay.host(), relay.port());
        return relays.compute(
                relay,
                (any, earlier) -> earlier == null || earlier.isCompletedExceptionally()
                        ? CompletableFuture.supplyAsync(() -> rpc.setupEndpointRef(address, NAME), callers)
                        : earlier);
    }

    private static final class Collector implements BlockFetchingListener {
        final CompletableFuture<byte[][]> all = new CompletableFuture<>();
        private final Errand errand;
        private final Map<String, byte[]> blocks = new ConcurrentHashMap<>();

        Collector(Errand errand) {
            this.errand = errand;
        }

        @Override
        public void onBlockFetchSuccess(String id, ManagedBuffer data) {
            try {
                ByteBuffer buffer = data.nioByteBuffer();
                byte[] bytes = new byte[buffer.remaining()];
                buffer.get(bytes);
                blocks.put(id, bytes);
                if (blocks.size() == errand.blockIds().size()) {
                    all.complete(errand.blockIds().stream().map(blocks::get).toArray(byte[][]::new));
                }
            } catch (IOException e) {
                all.completeExceptionally(e);
            }
        }

        @Override
        public void onBlockFetchFailure(String id, Throwable failure) {
            all.completeExceptionally(failure);
        }
    }
}
