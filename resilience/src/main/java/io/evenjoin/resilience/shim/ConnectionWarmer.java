package io.evenjoin.resilience.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;

/** Connects an executor to its peers while it still runs map tasks, so that its first fetch waits for no handshakes. */
final class ConnectionWarmer {
    /** The pause between connections. All executors do this together, and a burst of connections can upset a network. */
    private static final Duration GAP = Duration.ofMillis(20);

    private final BlockManager self;
    private final Executor threads;
    private final Set<BlockManagerId> connected = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean running = new AtomicBoolean();

    ConnectionWarmer(BlockManager self, Executor threads) {
        this.self = self;
        this.threads = threads;
    }

    /** Returns at once. A peer that does not answer is left for the fetch to find out about. */
    void warmUp() {
        if (!self.externalShuffleServiceEnabled() && running.compareAndSet(false, true)) {
            var unused = CompletableFuture.runAsync(this::connectToAll, threads)
                    .whenComplete((done, failure) -> running.set(false));
        }
    }

    private void connectToAll() {
        List<BlockManagerId> peers = new ArrayList<>(asJava(self.master().getPeers(self.blockManagerId())));
        Collections.shuffle(peers);
        peers.stream().filter(connected::add).forEach(peer -> {
            threads.execute(() -> connect(peer));
            LockSupport.parkNanos(GAP.toNanos());
        });
    }

    /** Any request leaves its connection in Spark's pool, and this is the cheapest. */
    private void connect(BlockManagerId peer) {
        self.blockTransferService()
                .getHostLocalDirs(
                        peer.host(), peer.port(), new String[] {peer.executorId()}, new CompletableFuture<>());
    }
}
