package io.evenjoin.cli.join;

import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.core.report.CoreTime;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.report.Phases;
import io.evenjoin.core.report.Units;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.spark.report.ReportPage;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.ObjectStoreOutput;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The summary of a committed join, as text and as JSON. */
public record JoinSummary(
        Committed committed, String out, Phases phases, Optional<String> warningOfFolder, boolean testsEveryPair) {
    private static final String NOT_ATOMIC =
            "On an object store a folder's files appear one by one. Readers must wait for _SUCCESS, or use --out-table.";

    /** The summary of a job that has just ended. If it found its result, the phases are those of the job that made it. */
    public JoinSummary(Committed committed, String out, Optional<String> warningOfFolder, boolean testsEveryPair) {
        this(
                committed,
                out,
                committed.alreadyThere()
                        ? ReportPage.phasesOf(committed.manifest())
                        : Phases.of(committed.manifest().report().stages(), Instant.now()),
                warningOfFolder,
                testsEveryPair);
    }

    public String sentence() {
        Manifest manifest = committed.manifest();
        JoinReport report = manifest.report();
        if (committed.alreadyThere()) {
            return "Nothing to do: %s already holds this join's %s rows.".formatted(out, Units.count(manifest.rows()));
        }
        String load = " The busiest of %d workers had %s times the average load in rows, and %s in bytes."
                        .formatted(
                                report.workers().size(),
                                Units.ratio(report.loadRatio()),
                                Units.ratio(report.byteLoadRatio()))
                + report.loadByTime()
                        .filter(any -> report.loadWarning().isEmpty())
                        .map(" "::concat)
                        .orElse("");
        return "Committed %s rows (%s) to %s.%s%s%s"
                .formatted(
                        Units.count(manifest.rows()),
                        (manifest.packed()
                                        ? "packed into " + Units.count(manifest.storedRows()) + " stored rows, "
                                        : "")
                                + Units.bytes((double) manifest.bytes()),
                        out,
                        report.counts().resumed() > 0
                                ? " An earlier run had written "
                                        + Units.count(report.counts().resumed()) + " of them."
                                : "",
                        report.workers().size() > 1 ? load : "",
                        warnings().stream()
                                .map(warning -> "\nwarning: " + warning)
                                .collect(Collectors.joining()));
    }

    public JsonSummary json() {
        JoinReport report = committed.manifest().report();
        return brief().withUptime()
                .withRounded("sent_ratio", report.sentRatio())
                .with("resumed_rows", report.counts().resumed())
                .with("rounds", report.rounds())
                .with("keys_first", json(report.keysFirst()))
                .with("core_seconds", json(CoreTime.of(report.stages())))
                .with("main_cause", phases.areMeasured() ? phases.sentence() : null)
                .with("phases", phases.all().stream().map(PhaseSummary::json).toList())
                .with(
                        "workers",
                        report.workers().stream().map(JoinSummary::json).toList())
                .with(
                        "keys",
                        new JsonSummary()
                                .with("hot_in_both", report.keysOn(KeyPath.HOT_IN_BOTH))
                                .with("hot_in_one", report.keysOn(KeyPath.HOT_IN_ONE)));
    }

    public JsonSummary brief() {
        JoinReport report = committed.manifest().report();
        JsonSummary summary = JsonSummary.withStatus("committed")
                .with("rows", committed.manifest().rows())
                .with("stored_rows", committed.manifest().storedRows())
                .withRounded("load_ratio", report.loadRatio())
                .withRounded("byte_load_ratio", report.byteLoadRatio());
        report.loadRatioByTime().ifPresent(ratio -> summary.withRounded("load_ratio_by_time", ratio));
        report.byteLoadRatioByTime().ifPresent(ratio -> summary.withRounded("byte_load_ratio_by_time", ratio));
        return summary.with("warnings", warnings())
                .with("out", out)
                .with("job_id", committed.manifest().jobId())
                .with("already_committed", committed.alreadyThere())
                .with("phases", phases.all().stream().map(PhaseSummary::brief).toList());
    }

    private List<String> warnings() {
        Stream<String> ofStore = ObjectStoreOutput.holds(out) ? Stream.of(NOT_ATOMIC) : warningOfFolder.stream();
        JoinReport report = committed.manifest().report();
        return Stream.of(
                        report.loadWarning().stream(),
                        report.everyPairWarning().filter(any -> testsEveryPair).stream(),
                        ofStore)
                .flatMap(each -> each)
                .toList();
    }

    static JsonSummary json(KeysFirstReport keysFirst) {
        return new JsonSummary()
                .with("form", keysFirst.form())
                .with("left_rows", keysFirst.leftRows())
                .with("right_rows", keysFirst.rightRows());
    }

    private static JsonSummary json(CoreTime time) {
        return new JsonSummary()
                .withRounded("computing", time.computing() / 1000.0)
                .withRounded("fetching", time.fetching() / 1000.0)
                .withRounded("writing", time.writing() / 1000.0)
                .withRounded("idle", time.idle() / 1000.0);
    }

    private static JsonSummary json(WorkerLoad worker) {
        return new JsonSummary()
                .with("id", worker.id())
                .with("rows_in", worker.rowsIn())
                .with("rows_out", worker.rowsOut())
                .with("bytes_in", worker.bytesIn())
                .with("bytes_out", worker.bytesOut())
                .with("up_throughout", worker.upThroughout())
                .withRounded("available_seconds", worker.availableMillis() / 1000.0)
                .with("replacements", worker.replacements());
    }
}
