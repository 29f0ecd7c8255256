package io.evenjoin.spark.shuffle.early;

import io.evenjoin.core.shuffle.Homes;
import io.evenjoin.spark.shim.DriverCalls;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkContext;

/**
 * The driver's list of the files that one shuffle's mappers have finished. An executor that asks for it gets the next free
 * home, and from then on the entries that it has not seen, cut down to that home's blocks.
 */
final class OutputLog {
    /** One endpoint serves all logs, so that it can say that one has been closed. */
    static final String ENDPOINT = "evenjoin-map-outputs";

    /** The answer to an executor that should keep no copies. */
    static final String CLOSED = "closed";

    private static final int MAX_ANSWER_BYTES = 1 << 20;
    private static final Set<SparkContext> ANSWERING = Collections.newSetFromMap(new WeakHashMap<>());
    private static final Map<String, OutputLog> OPEN = new ConcurrentHashMap<>();

    private final String id;
    private final Homes homes;
    private final List<MapOutput> outputs = new ArrayList<>();
    private final List<String> workerByHome = new ArrayList<>();

    private OutputLog(String id, Homes homes) {
        this.id = id;
        this.homes = homes;
    }

    static synchronized OutputLog open(SparkContext spark, String id, Homes homes) {
        if (ANSWERING.add(spark)) {
            var unused = new DriverCalls(spark, ENDPOINT, call -> answer((List<?>) call));
        }
        OutputLog log = new OutputLog(id, homes);
        OPEN.put(id, log);
        return log;
    }

    /** Returns the call that asks for the entries after the first {@code seen}. They come as an array of bytes. */
    static Object question(String id, String worker, int seen) {
        return List.of(id, worker, seen);
    }

    private static Object answer(List<?> question) {
        OutputLog log = OPEN.get((String) question.get(0));
        return log == null ? CLOSED : log.entries((String) question.get(1), (Integer) question.get(2));
    }

    synchronized void add(MapOutput output) {
        outputs.add(output);
    }

    synchronized Optional<String> workerOf(int home) {
        return home < workerByHome.size() ? Optional.of(workerByHome.get(home)) : Optional.empty();
    }

    synchronized void close() {
        OPEN.remove(id);
        outputs.clear();
    }

    private synchronized Object entries(String worker, int seen) {
        if (!workerByHome.contains(worker) && workerByHome.size() < homes.count()) {
            workerByHome.add(worker);
        }
        int home = workerByHome.indexOf(worker);
        if (home < 0) {
            return CLOSED;
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream output = new DataOutputStream(bytes)) {
            for (int next = seen; next < outputs.size() && bytes.size() < MAX_ANSWER_BYTES; next++) {
                outputs.get(next)
                        .between(homes.firstPlace(home), homes.firstPlace(home + 1))
                        .writeTo(output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
