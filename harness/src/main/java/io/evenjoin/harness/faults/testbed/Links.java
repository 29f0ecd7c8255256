package io.evenjoin.harness.faults.testbed;

import io.evenjoin.harness.faults.client.Background;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Breaks some of a worker's links to its peers: at least one, and never all. Each method returns what restores them.
 */
record Links(Network network, Random random) {
    private static final int LEAST_PHASE_MILLIS = 1000;
    private static final int MOST_PHASE_MILLIS = 6000;

    Runnable cutSome(List<String> workers, List<String> peers) {
        return cut(choose(workers, peers));
    }

    Runnable flapSome(List<String> workers, List<String> peers) {
        Map<String, List<String>> links = choose(workers, peers);
        // How many phases there are depends on timing, and must not change the next fault's links.
        Random phases = new Random(random.nextLong());
        CountDownLatch over = new CountDownLatch(1);
        CompletableFuture<Void> flapping = Background.start(() -> {
            do {
                Runnable repair = cut(links);
                awaitPhase(over, phases);
                repair.run();
            } while (!awaitPhase(over, phases));
            return null;
        });
        return () -> {
            over.countDown();
            flapping.join();
        };
    }

    private Map<String, List<String>> choose(List<String> workers, List<String> peers) {
        Map<String, List<String>> links = new LinkedHashMap<>();
        for (String worker : workers) {
            List<String> shuffled = new ArrayList<>(peers);
            Collections.shuffle(shuffled, random);
            links.put(worker, shuffled.subList(0, random.nextInt(1, peers.size())));
        }
        System.err.println("  broken links: " + links);
        return links;
    }

    private Runnable cut(Map<String, List<String>> links) {
        List<Runnable> repairs = links.keySet().stream()
                .map(worker -> network.cutBothWays(List.of(worker), links.get(worker)))
                .toList();
        return () -> repairs.forEach(Runnable::run);
    }

    /** Returns whether the fault is over. */
    private static boolean awaitPhase(CountDownLatch over, Random phases) throws InterruptedException {
        return over.await(phases.nextInt(LEAST_PHASE_MILLIS, MOST_PHASE_MILLIS), TimeUnit.MILLISECONDS);
    }
}
