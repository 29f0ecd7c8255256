package io.evenjoin.spark.report;

import static io.evenjoin.core.report.Units.count;
import static io.evenjoin.spark.report.Html.figure;

import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.report.Phases;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.report.Units;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.spark.report.LoadChart.Bar;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Manifest;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fills report.html from a manifest. The page has no script and loads nothing. */
public record ReportPage(String name, Manifest manifest, boolean redacted) {
    private static final int MAX_KEYS = 50;

    /** The options that {@code --redact} keeps. Any other may quote a key's value. */
    private static final Set<String> OPTIONS_WITHOUT_VALUES =
            Set.of("how", "left-on", "right-on", "nulls-equal", "time-zone", "packed", "indicator");

    /** The phases of a job up to the moment when it wrote its manifest. */
    public static Phases phasesOf(Manifest manifest) {
        List<StageSpan> stages = manifest.report().stages();
        boolean measured = stages.stream().anyMatch(stage -> stage.times().isPresent());
        return Phases.of(stages, measured ? Instant.parse(manifest.committedAt()) : Instant.EPOCH);
    }

    public String html() throws IOException {
        if (report().workers().isEmpty() && report().rounds() == 0) {
            Html size = Html.of(
                    "The result has %s rows, in %s.", count(manifest.rows()), Units.bytes((double) manifest.bytes()));
            return Html.fill(
                    ReportPage.class,
                    "rows-of-spark.html",
                    Map.of("name", Html.of("%s", name), "job", job(), "size", size));
        }
        return Html.fill(ReportPage.class, "report.html", parts());
    }

    private Map<String, Html> parts() {
        LoadChart measured =
                new LoadChart(report().workers().stream().map(this::bar).toList());
        LoadChart plain = new LoadChart(Arrays.stream(PlainHashJoin.loadRatios(report()))
                .mapToObj(ratio -> new Bar("estimate", ratio))
                .toList());
        Map<String, Html> parts = new HashMap<>();
        parts.put("name", Html.of("%s", name));
        parts.put("job", job());
        parts.put("figures", figures());
        parts.put("measuredRatio", Html.of("%.2f", report().loadRatio()));
        parts.put("measuredByteRatio", Html.of("%.2f", report().byteLoadRatio()));
        parts.put(
                "loadWarning",
                report().loadWarning()
                        .map(warning -> Html.of("<p><b>%s</b></p>", warning))
                        .or(() -> report().loadByTime().map(sentence -> Html.of("<p>%s</p>", sentence)))
                        .orElse(Html.of("")));
        parts.put("measured", measured.svg());
        parts.put("plainRatio", Html.of("%.1f", plain.worstRatio()));
        parts.put("plain", plain.svg());
        parts.put("paths", paths());
        parts.put("keys", keys());
        Phases phases = phasesOf(manifest);
        parts.put("sentence", Html.of("%s", phases.sentence()));
        parts.put("time", new TimeSection(phases).html());
        return parts;
    }

    private Html job() {
        Html what = manifest.options().containsKey(WriteRequest.SQL)
                ? Html.of("From Spark SQL: <code>%s</code>", option(WriteRequest.SQL))
                : Html.of(
                        "<code>%s</code> with <code>%s</code> %s",
                        manifest.left().path(),
                        manifest.right().path(),
                        Html.join(manifest.options().keySet().stream()
                                .map(name -> Html.of("<code>--%s %s</code>", name, option(name)))));
        return Html.of("%s<br>Committed at %s", what, manifest.committedAt());
    }

    private String option(String name) {
        return redacted && !OPTIONS_WITHOUT_VALUES.contains(name)
                ? "(redacted)"
                : manifest.options().get(name);
    }

    private Html figures() {
        RowCounts counts = report().counts();
        return Html.join(Stream.of(
                figure(count(manifest.rows()), "result rows, " + Units.bytes((double) manifest.bytes())),
                manifest.packed() ? figure(count(manifest.storedRows()), "stored rows, packed") : Html.of(""),
                figure(count(counts.left()), "left rows"),
                figure(count(counts.right()), "right rows"),
                figure(count(report().workers().size()), "workers"),
                figure(Units.bytes((double) report().shuffledBytes()), "shuffled"),
                figure(Units.bytes((double) report().spilledBytes()), "spilled")));
    }

    private Bar bar(WorkerLoad worker) {
        long most =
                report().workers().stream().mapToLong(WorkerLoad::load).max().orElse(0);
        return new Bar(
                "worker %s on %s%s, %s rows in and %s out"
                        .formatted(
                                worker.id(),
                                worker.host(),
                                worker.upThroughout() ? "" : " (up for part of the job)",
                                count(worker.rowsIn()),
                                count(worker.rowsOut())),
                report().loadRatio() * worker.load() / Math.max(1, most));
    }

    private Html paths() {
        KeysFirstReport keysFirst = report().keysFirst();
        RowCounts counts = report().counts();
        return Html.of(
                "Of the result's rows, %s came from keys hot in both tables, %s from keys hot in one"
                        + " and %s from cold keys; %s are padding.%s%s",
                count(counts.hotInBoth()),
                count(counts.hotInOne()),
                count(counts.cold()),
                count(counts.padding()),
                manifest.packed() ? " The other " + count(counts.packed().pairs()) + " are packed." : "",
                keysFirst.exists()
                        ? " Before the shuffle, %s left out %s left and %s right %s."
                                .formatted(
                                        keysFirst.means(),
                                        count(keysFirst.leftRows()),
                                        count(keysFirst.rightRows()),
                                        keysFirst.rows())
                        : "");
    }

    private Html keys() {
        List<HotKey> keys = report().hotKeys();
        Stream<Html> rest = keys.size() > MAX_KEYS || keys.isEmpty()
                ? Stream.of(Html.of(
                        "<tr><td colspan=\"6\">%s</td></tr>",
                        keys.isEmpty() ? "No key was hot." : "and " + count(keys.size() - MAX_KEYS) + " lighter ones"))
                : Stream.empty();
        return Html.join(Stream.concat(
                IntStream.range(0, Math.min(MAX_KEYS, keys.size())).mapToObj(rank -> key(keys.get(rank), rank)), rest));
    }

    private Html key(HotKey key, int rank) {
        return Html.of(
                "<tr><td class=\"key\">%s</td><td>%s</td><td>%s</td><td>%s</td><td class=\"path\">%s</td><td>%d</td></tr>",
                redacted ? "key " + (rank + 1) : key.value(),
                count(key.leftRows()),
                count(key.rightRows()),
                count(key.pairs()),
                HotKeyTable.route(key),
                key.round());
    }

    private JoinReport report() {
        return manifest.report();
    }
}
