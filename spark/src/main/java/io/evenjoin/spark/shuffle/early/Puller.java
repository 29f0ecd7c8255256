package io.evenjoin.spark.shuffle.early;

import io.evenjoin.spark.shim.DriverCalls;
import io.evenjoin.spark.shim.ExecutorState;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import org.apache.commons.lang3.concurrent.BasicThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads with which an executor fills its {@link HomeCopies} of one shuffle. They outlive the mapper that starts them. They
 * end, and the copies are deleted, once the driver closes the {@link OutputLog} or stops answering.
 */
final class Puller {
    private static final Logger LOG = LoggerFactory.getLogger(Puller.class);
    private static final int TRANSFERS_AT_ONCE = 8;
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration PAUSE_AFTER_LAST_MAPPER = Duration.ofSeconds(1);
    private static final Map<String, Puller> RUNNING = new ConcurrentHashMap<>();

    private final String id;
    private final HomeCopies copies;
    private final ExecutorService threads = Executors.newCachedThreadPool(new BasicThreadFactory.Builder()
            .namingPattern("evenjoin-puller-%d")
            .daemon(true)
            .build());

    private Puller(String id, int mappers) {
        this.id = id;
        copies = new HomeCopies(mappers);
    }

    /** Does nothing if it is running. */
    static void start(String id, int mappers) {
        Puller puller = new Puller(id, mappers);
        if (RUNNING.putIfAbsent(id, puller) == null) {
            puller.threads.execute(puller::run);
        }
    }

    static Optional<HomeCopies> copiesOf(String id) {
        return Optional.ofNullable(RUNNING.get(id)).map(puller -> puller.copies);
    }

    private void run() {
        try {
            for (int thread = 0; thread < TRANSFERS_AT_ONCE; thread++) {
                threads.execute(this::transfer);
            }
            followLog();
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            LOG.info("Buckets are no longer fetched early", failure);
        } finally {
            copies.drop();
            RUNNING.remove(id);
            threads.shutdownNow();
        }
    }

    private void followLog() throws IOException, InterruptedException {
        UnaryOperator<Object> driver = DriverCalls.connect(OutputLog.ENDPOINT, DriverCalls.patience());
        String worker = ExecutorState.self().name();
        int seen = 0;
        while (driver.apply(OutputLog.question(id, worker, seen)) instanceof byte[] entries) {
            DataInputStream input = new DataInputStream(new ByteArrayInputStream(entries));
            for (; input.available() > 0; seen++) {
                copies.announce(MapOutput.readFrom(input));
            }
            if (!copies.haveRoom()) {
                copies.drop();
            }
            Thread.sleep((copies.knowAllMappers() ? PAUSE_AFTER_LAST_MAPPER : PAUSE).toMillis());
        }
    }

    private void transfer() {
        while (!threads.isShutdown()) {
            try {
                copies.transferNext();
            } catch (InterruptedException stopped) {
                return;
            } catch (IOException | RuntimeException failure) {
                LOG.info("Some blocks were not fetched early: {}", failure.toString());
            }
        }
    }
}
