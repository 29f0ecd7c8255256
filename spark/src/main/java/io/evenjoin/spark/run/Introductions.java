package io.evenjoin.spark.run;

import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.storage.store.Daemons;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.spark.SparkEnv;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;

/**
 * Opens an executor's connections to its peers while it is still routing. Left to itself, its first fetch would open them
 * one after another, each waiting for a handshake with a peer whose only core is busy.
 */
final class Introductions {
    private static final int AT_ONCE = 16;
    private static final Executor CALLERS = Executors.newFixedThreadPool(AT_ONCE, Daemons.named("evenjoin-connect"));
    private static final Set<BlockManagerId> MET = ConcurrentHashMap.newKeySet();

    private Introductions() {}

    /** Returns at once. A peer that does not answer is left for the fetch to find out about. */
    static void begin() {
        BlockManager self = SparkEnv.get().blockManager();
        if (self.blockManagerId().isDriver() || self.externalShuffleServiceEnabled()) {
            return;
        }
        CALLERS.execute(() -> {
            List<BlockManagerId> peers =
                    new ArrayList<>(Expressions.list(self.master().getPeers(self.blockManagerId())));
            Collections.shuffle(peers);
            peers.stream().filter(MET::add).forEach(peer -> CALLERS.execute(() -> greet(self, peer)));
        });
    }

    /** Any request leaves its connection in Spark's pool, and this is the cheapest. */
    private static void greet(BlockManager self, BlockManagerId peer) {
        self.blockTransferService()
                .getHostLocalDirs(
                        peer.host(), peer.port(), new String[] {peer.executorId()}, new CompletableFuture<>());
    }
}
