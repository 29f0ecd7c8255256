package io.evenjoin.spark.shuffle.early;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The transfers that an executor has yet to make. It asks each server for one at a time, so that a silent server holds only
 * one thread. The next server is drawn at random, or all homes would ask the same one at once.
 */
final class Transfers {
    /** Holds the servers that have a transfer waiting or under way. */
    private final Map<String, Queue<MapOutput>> byServer = new HashMap<>();

    private final List<String> ready = new ArrayList<>();

    synchronized void add(MapOutput blocks) {
        byServer.computeIfAbsent(blocks.file().server(), server -> {
                    ready.add(server);
                    return new ArrayDeque<>();
                })
                .add(blocks);
        notifyAll();
    }

    /** Waits for a transfer. Its server gets no other until it has {@link #ended}. */
    synchronized MapOutput take() throws InterruptedException {
        while (ready.isEmpty()) {
            wait();
        }
        return byServer.get(ready.remove(ThreadLocalRandom.current().nextInt(ready.size())))
                .remove();
    }

    /** After a failure, the server's waiting transfers are given up, since each would take as long to fail. */
    synchronized void ended(MapOutput blocks, boolean hasSucceeded) {
        String server = blocks.file().server();
        if (hasSucceeded && !byServer.get(server).isEmpty()) {
            ready.add(server);
            notifyAll();
        } else {
            byServer.remove(server);
        }
    }

    synchronized boolean isEmpty() {
        return byServer.isEmpty();
    }
}
