package io.evenjoin.cluster.daemon;

import io.evenjoin.cluster.layout.Http;
import io.evenjoin.cluster.layout.Leaders;
import io.evenjoin.cluster.layout.Leaders.Master;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a Spark worker running only while it is of use, so that otherwise it starts anew. After a long silence or a
 * change of master, a worker can be forgotten without ever being told, and would send heartbeats in vain for ever. And
 * one that cannot make a folder for an executor is asked again by the master, hundreds of times a second.
 *
 * @param jobs the folder of its executors' folders
 */
record Membership(Node node, Path jobs) {
    private static final long POLL_MILLIS = 500;
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(10);
    /** All workers together ask the master at most five times a second. */
    private static final Duration INTERVAL_FOR_EACH_WORKER = Duration.ofMillis(200);
    /** More time than a worker needs to start, or to register again by itself. */
    private static final int MAX_ABSENCES = 4;

    /** A worker that finds no active master would try again only after up to 15 s. */
    void awaitStart() throws IOException, InterruptedException {
        makeFolder();
        while (new Leaders(node.cluster()).master().isEmpty()) {
            Thread.sleep(POLL_MILLIS);
        }
    }

    void watch(Process worker) throws InterruptedException {
        long intervalMillis = MIN_INTERVAL.toMillis();
        int absences = 0;
        while (absences < MAX_ABSENCES
                && !worker.waitFor(intervalMillis, TimeUnit.MILLISECONDS)
                && canHaveExecutor(worker)) {
            Optional<Master> master = new Leaders(node.cluster()).master();
            absences = master.isPresent() && !master.get().lists(node.host()) ? absences + 1 : 0;
            if (absences > 0 && followsAnotherThan(master.get())) {
                break;
            }
            int workers = master.map(active -> active.workers().size()).orElse(0);
            intervalMillis = Math.max(MIN_INTERVAL.toMillis(), workers * INTERVAL_FOR_EACH_WORKER.toMillis());
        }
        if (worker.isAlive()) {
            worker.descendants().forEach(ProcessHandle::destroyForcibly);
            worker.destroyForcibly();
        }
    }

    /** Such a worker calls only its old master again, and the new one calls only the workers that it has inherited. */
    private boolean followsAnotherThan(Master active) {
        String url = "spark://" + node.cluster().address(active.host(), Port.MASTER);
        return Http.json(node.address(Port.WORKER_WEB), "/json/")
                .map(worker -> worker.path("masterurl").asText())
                .filter(followed -> !followed.isEmpty() && !followed.equals(url))
                .isPresent();
    }

    private boolean canHaveExecutor(Process worker) {
        try {
            makeFolder();
            return true;
        } catch (IOException failure) {
            return worker.children().findAny().isPresent();
        }
    }

    private void makeFolder() throws IOException {
        Files.deleteIfExists(Files.createDirectories(jobs.resolve("trial")));
    }
}
