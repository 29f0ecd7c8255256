package io.evenjoin.spark.fetch;

import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.storage.store.Daemons;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SparkEnv;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;

/**
 * Opens an executor's connections to its peers while it is still routing. Left to itself, its first fetch would open them
 * one after another, each waiting for a handshake with a peer whose only core is busy.
 */
public final class Introductions {
    /** All workers do this at the same time, and a hundred thousand new connections at once can upset a network. */
    private static final Duration GAP = Duration.ofMillis(20);

    private static final Executor CALLERS = Executors.newCachedThreadPool(Daemons.named("evenjoin-connect"));
    private static final Set<BlockManagerId> MET = ConcurrentHashMap.newKeySet();
    private static final AtomicBoolean BUSY = new AtomicBoolean();

    private Introductions() {}

    /** Returns at once. A peer that does not answer is left for the fetch to find out about. */
    public static void begin() {
        BlockManager self = SparkEnv.get().blockManager();
        if (self.blockManagerId().isDriver()
                || self.externalShuffleServiceEnabled()
                || !BUSY.compareAndSet(false, true)) {
            return;
        }
        var unused = CompletableFuture.runAsync(
                        () -> {
                            List<BlockManagerId> peers = new ArrayList<>(
                                    Expressions.list(self.master().getPeers(self.blockManagerId())));
                            Collections.shuffle(peers);
                            peers.stream().filter(MET::add).forEach(peer -> {
                                CALLERS.execute(() -> greet(self, peer));
                                LockSupport.parkNanos(GAP.toNanos());
                            });
                        },
                        CALLERS)
                .whenComplete((done, failure) -> BUSY.set(false));
    }

    /** Any request leaves its connection in Spark's pool, and this is the cheapest. */
    private static void greet(BlockManager self, BlockManagerId peer) {
        self.blockTransferService()
                .getHostLocalDirs(
                        peer.host(), peer.port(), new String[] {peer.executorId()}, new CompletableFuture<>());
    }
}
