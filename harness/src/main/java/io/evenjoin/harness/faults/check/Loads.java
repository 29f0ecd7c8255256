package io.evenjoin.harness.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.harness.faults.history.History;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Works the load ratio out again from each worker's counts, and does not take the job's word for it alone. */
final class Loads {
    private static final double MAX_RATIO = 2.0;
    private static final long MIN_AVERAGE_ROWS = 100_000;

    private Loads() {}

    static Stream<String> uneven(History history) {
        return Ordeal.ofEachJob(history)
                .filter(ordeal -> ordeal.job().reply().committed())
                .flatMap(ordeal -> flaw(ordeal).map(flaw -> ordeal + " " + flaw).stream());
    }

    /**
     * The average is over the workers that were up throughout, idle ones included. Those include every worker that no
     * fault touched, so the total divided by their number is never below it, and equals it in a calm job.
     */
    private static Optional<String> flaw(Ordeal ordeal) {
        JsonNode summary = ordeal.job().reply().summary();
        List<JsonNode> workers = summary.path("workers").valueStream().toList();
        long rowsOut = workers.stream()
                .mapToLong(worker -> worker.path("rows_out").asLong())
                .sum();
        boolean packed = ordeal.job().request().options().contains("--packed");
        long storedRows = summary.path(packed ? "stored_rows" : "rows").asLong();
        if (rowsOut != storedRows) {
            return Optional.of("has workers that emitted %d rows, for a result of %d".formatted(rowsOut, storedRows));
        }
        long total = workers.stream().mapToLong(Loads::load).sum();
        long busiest = workers.stream().mapToLong(Loads::load).max().orElse(0);
        double ratio =
                Math.max(summary.path("load_ratio").asDouble(), (double) busiest * ordeal.untouchedWorkers() / total);
        boolean promised = total >= MIN_AVERAGE_ROWS * ordeal.setup().workers().size();
        return promised && ratio > MAX_RATIO
                ? Optional.of("has a load ratio of %.2f: %s".formatted(ratio, workers))
                : Optional.empty();
    }

    private static long load(JsonNode worker) {
        return worker.path("rows_in").asLong() + worker.path("rows_out").asLong();
    }
}
