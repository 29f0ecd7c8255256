package io.evenjoin.cli.cluster.daemon;

import io.evenjoin.cli.cluster.client.Leaders;
import io.evenjoin.cli.cluster.client.Leaders.Master;
import io.evenjoin.cli.cluster.layout.Node;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Ends a Spark worker that the active master has not listed for a while, so that it starts anew. After a long silence
 * or a change of master, a worker can be forgotten without ever being told, and would send heartbeats in vain for ever.
 */
record Membership(Node node) {
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(10);
    /** All workers together ask the master at most five times a second. */
    private static final Duration INTERVAL_FOR_EACH_WORKER = Duration.ofMillis(200);
    /** More time than a worker needs to start, or to register again by itself. */
    private static final int MAX_ABSENCES = 4;

    void watch(Process worker) throws InterruptedException {
        long intervalMillis = MIN_INTERVAL.toMillis();
        int absences = 0;
        while (absences < MAX_ABSENCES && !worker.waitFor(intervalMillis, TimeUnit.MILLISECONDS)) {
            Optional<Master> master = new Leaders(node.cluster()).master();
            absences = master.isPresent() && !master.get().lists(node.host()) ? absences + 1 : 0;
            int workers = master.map(active -> active.workers().size()).orElse(0);
            intervalMillis = Math.max(MIN_INTERVAL.toMillis(), workers * INTERVAL_FOR_EACH_WORKER.toMillis());
        }
        if (worker.isAlive()) {
            worker.descendants().forEach(ProcessHandle::destroyForcibly);
            worker.destroyForcibly();
        }
    }
}
