package io.evenjoin.harness.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Job;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** Works the load ratio out again from each worker's counts, and does not take the job's word for it alone. */
final class Loads {
    private static final double MAX_RATIO = 2.0;
    private static final long MIN_AVERAGE_ROWS = 100_000;

    private Loads() {}

    static Stream<String> uneven(History history) {
        return reports(history)
                .flatMap(ordeal -> miscount(ordeal).or(() -> excess(ordeal)).map(flaw -> ordeal + " " + flaw).stream());
    }

    /** Each job that reports loads, with the faults under which they arose. */
    static Stream<Ordeal> reports(History history) {
        return Ordeal.ofEachJob(history)
                .filter(ordeal -> ordeal.job().stored() && ordeal.job().way().commandLine())
                .map(ordeal -> ordeal.job().reply().alreadyCommitted() ? asMade(history, ordeal) : ordeal);
    }

    /** A repeat does no work, and tells the loads of the job that did. If that could be one of several, the least faulted counts. */
    private static Ordeal asMade(History history, Ordeal repeat) {
        return Ordeal.ofEachJob(history)
                .filter(maker -> mayHaveMade(maker.job(), repeat.job()))
                .max(Comparator.comparingLong(Ordeal::workersUpThroughout))
                .map(maker -> new Ordeal(repeat.setup(), repeat.job(), maker.faults()))
                .orElse(repeat);
    }

    /** A job that reached its commit may have found its own result, whatever it says. */
    private static boolean mayHaveMade(Job maker, Job repeat) {
        String id = maker.reply().jobId();
        return maker.out().equals(repeat.out())
                && !repeat.span().endsBefore(maker.span())
                && maker.reply().mayHaveCommitted()
                && (!maker.reply().alreadyCommitted() || maker.startOf("commit").isPresent())
                && (id.isEmpty()
                        ? maker.request().options().equals(repeat.request().options())
                        : id.equals(repeat.reply().jobId()));
    }

    /**
     * The higher of the job's figure and ours. The average is over the workers that were up throughout, idle ones
     * included. Those include every worker that no fault took down, so the total divided by their number is never below
     * it, and equals it in a calm job.
     */
    static double ratio(Ordeal ordeal) {
        long busiest = workers(ordeal).mapToLong(Loads::load).max().orElse(0);
        return Math.max(
                ordeal.job().reply().summary().path("load_ratio").asDouble(),
                (double) busiest * ordeal.workersUpThroughout() / Math.max(1, total(ordeal)));
    }

    private static Optional<String> miscount(Ordeal ordeal) {
        JsonNode summary = ordeal.job().reply().summary();
        if (!summary.path("load_ratio").isNumber()) {
            return Optional.of("reports no load ratio");
        }
        if (workers(ordeal).count() > ordeal.setup().workers().size()) {
            return Optional.of("splits some worker's load in two: " + summary.path("workers"));
        }
        long rowsOut = workers(ordeal)
                .mapToLong(worker -> worker.path("rows_out").asLong())
                .sum();
        boolean packed = ordeal.job().request().options().contains("--packed");
        long storedRows = summary.path(packed ? "stored_rows" : "rows").asLong();
        return ordeal.job().way().detailed() && rowsOut != storedRows
                ? Optional.of("has workers that emitted %d rows, for a result of %d".formatted(rowsOut, storedRows))
                : Optional.empty();
    }

    /** A batch gives no counts, so its jobs are taken to be large enough. */
    private static Optional<String> excess(Ordeal ordeal) {
        boolean promised = !ordeal.job().way().detailed()
                || total(ordeal) >= MIN_AVERAGE_ROWS * ordeal.setup().workers().size();
        return promised && ratio(ordeal) > MAX_RATIO
                ? Optional.of("has a load ratio of %.2f: %s"
                        .formatted(ratio(ordeal), workers(ordeal).toList()))
                : Optional.empty();
    }

    private static Stream<JsonNode> workers(Ordeal ordeal) {
        return ordeal.job().reply().summary().path("workers").valueStream();
    }

    private static long total(Ordeal ordeal) {
        return workers(ordeal).mapToLong(Loads::load).sum();
    }

    private static long load(JsonNode worker) {
        return worker.path("rows_in").asLong() + worker.path("rows_out").asLong();
    }
}
