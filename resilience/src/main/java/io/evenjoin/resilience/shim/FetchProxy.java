package io.evenjoin.resilience.shim;

import io.evenjoin.resilience.fetch.Proxy;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.apache.spark.SparkEnv;
import org.apache.spark.rpc.RpcAddress;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.util.ThreadUtils;
import scala.PartialFunction;
import scala.reflect.ClassTag;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/**
 * Fetches shuffle blocks on behalf of executors that cannot reach their holder, and asks other proxies to. It runs on
 * Spark's RPC, so it authenticates and encrypts as Spark is set to.
 */
final class FetchProxy implements RpcEndpoint {
    private static final String NAME = "evenjoin-fetch-proxy";

    private final Map<Proxy, CompletableFuture<RpcEndpointRef>> others = new ConcurrentHashMap<>();
    private final SparkEnv spark;
    private final Executor threads;
    private final RpcEnv rpc;

    /** Listens on the next free port after the block manager's. */
    FetchProxy(SparkEnv spark, Executor threads) {
        this.spark = spark;
        this.threads = threads;
        String host = spark.blockManager().blockManagerId().host();
        int firstPort = spark.conf().getInt("spark.blockManager.port", 0);
        rpc = RpcEnv.create(NAME, host, host, firstPort, spark.conf(), spark.securityManager(), 1, false);
    }

    Proxy serve() {
        RpcAddress address = rpc.setupEndpoint(NAME, this).address();
        return new Proxy(spark.executorId(), address.host(), address.port());
    }

    /** Connects to a proxy in advance, so that a request need not wait for that. */
    void prepare(Proxy other) {
        var unused = connect(other);
    }

    private CompletableFuture<RpcEndpointRef> connect(Proxy other) {
        RpcAddress address = new RpcAddress(other.host(), other.port());
        return others.compute(
                other,
                (any, earlier) -> earlier == null || earlier.isCompletedExceptionally()
                        ? CompletableFuture.supplyAsync(() -> rpc.setupEndpointRef(address, NAME), threads)
                        : earlier);
    }

    /** The blocks' bytes, in the order of their ids. */
    CompletableFuture<byte[][]> ask(Proxy other, RemoteBlocks blocks) {
        return connect(other).thenCompose(peer -> {
            CompletableFuture<byte[][]> reply = new CompletableFuture<>();
            peer.<byte[][]>ask(blocks.toMessage(), ClassTag.apply(byte[][].class))
                    .onComplete(
                            outcome -> outcome.fold(reply::completeExceptionally, reply::complete),
                            ThreadUtils.sameThread());
            return reply;
        });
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
                answer(caller, RemoteBlocks.ofMessage((String[]) message));
                return BoxedUnit.UNIT;
            }
        };
    }

    @Override
    public RpcEnv rpcEnv() {
        return rpc;
    }

    private void answer(RpcCallContext caller, RemoteBlocks blocks) {
        Map<String, byte[]> fetched = new ConcurrentHashMap<>();
        RemoteBlocks.Taker copy = (id, data) -> fetched.put(id, bytesOf(data.nioByteBuffer()));
        var unused = blocks.fetch(spark.blockManager().blockStoreClient(), null, threads, copy)
                .whenComplete((done, failure) -> {
                    if (failure == null) {
                        caller.reply(blocks.ids().stream().map(fetched::get).toArray(byte[][]::new));
                    } else {
                        caller.sendFailure(failure);
                    }
                });
    }

    private static byte[] bytesOf(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }
}
