package io.evenjoin.cli.join;

import static io.evenjoin.core.report.Units.count;

import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cli.table.InputTable;
import io.evenjoin.core.report.DiskForecast;
import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.report.Units;
import io.evenjoin.core.size.ResultLimit;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.spark.report.HotKeyTable;
import io.evenjoin.storage.definition.JoinDefinition;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Optional;
import org.apache.spark.sql.types.StructType;

/** The output of {@code explain}, as text and as JSON. */
record Explanation(InputTables inputs, StructType schema, SizeForecast prediction, Optional<ResultLimit> ceiling) {
    private static final int MAX_KEYS_IN_JSON = 100;

    String text() {
        JoinDefinition definition = inputs.definition();
        return """
                Join     %s, on %s = %s%s
                Left     %s
                Right    %s
                Plan     %s keys hot in both and %s hot in one; the cold ones go to %s buckets on %s%s
                Result   %s
                Size     about %s, estimated by writing a sample%s
                Shuffle  %s
                Columns  %s
                %s""".formatted(
                definition.how(),
                definition.leftKeys(),
                definition.rightKeys(),
                definition.where().map(where -> " and " + where).orElse("")
                        + definition.asOf().map(asOf -> ", as of " + asOf).orElse(""),
                describe(inputs.left(), forecast().leftRows(), forecast().leftNullKeys()),
                describe(inputs.right(), forecast().rightRows(), forecast().rightNullKeys()),
                count(keysOn(KeyPath.HOT_IN_BOTH)),
                count(keysOn(KeyPath.HOT_IN_ONE)),
                count(forecast().buckets()),
                forecast().workers() == 1 ? "one worker" : count(forecast().workers()) + " workers",
                keysFirst(),
                size(),
                Units.bytes(prediction.estimatedBytes()),
                pairsNotice() + limitNotice(),
                shuffle(),
                String.join(", ", schema.names()),
                HotKeyTable.of(forecast().hotKeys()));
    }

    JsonSummary json() {
        return JsonSummary.withStatus("explained")
                .with("left_rows", forecast().leftRows())
                .with("right_rows", forecast().rightRows())
                .with("least_rows", forecast().leastRows())
                .with("estimated_rows", prediction.estimatedRows())
                .with(
                        "estimated_bytes",
                        BigDecimal.valueOf(prediction.estimatedBytes()).toBigInteger())
                .with("least_bytes", BigDecimal.valueOf(prediction.leastBytes()).toBigInteger())
                .with("pairs_of_equal_keys", forecast().pairs())
                .with("tests_every_pair", prediction.testsEveryPair())
                .with("shuffle_bytes", (long) prediction.disks().shuffleBytes())
                .with("waves", prediction.disks().waves())
                .with(
                        "would_be_refused",
                        breach().or(prediction.disks()::refusal).isPresent())
                .with("likely_too_large", isLikelyTooLarge())
                .with("keys_first", JoinSummary.json(prediction.keysFirst()))
                .with(
                        "keys",
                        new JsonSummary()
                                .with("hot_in_both", keysOn(KeyPath.HOT_IN_BOTH))
                                .with("hot_in_one", keysOn(KeyPath.HOT_IN_ONE)))
                .with(
                        "hot_keys",
                        forecast().hotKeys().stream()
                                .limit(MAX_KEYS_IN_JSON)
                                .map(Explanation::json)
                                .toList());
    }

    private String keysFirst() {
        KeysFirstReport estimate = prediction.keysFirst();
        return estimate.exists()
                ? "\n         %s keeps about %s left and %s right %s out of the shuffle"
                        .formatted(
                                estimate.means(),
                                count(estimate.leftRows()),
                                count(estimate.rightRows()),
                                estimate.rows())
                : "";
    }

    private String shuffle() {
        DiskForecast disks = prediction.disks();
        return "about " + Units.bytes(disks.shuffleBytes())
                + (Double.isFinite(disks.freeBytes())
                        ? " on local disks, which have " + Units.bytes(disks.freeBytes()) + " free"
                        : "")
                + disks.refusal()
                        .map(reason -> "\nRefused  " + reason)
                        .orElse(
                                disks.waves() > 1
                                        ? "; in " + disks.waves() + " waves, each of which scans the tables"
                                        : "");
    }

    private Optional<String> breach() {
        return ceiling.flatMap(limit -> limit.breachIn(prediction));
    }

    private Forecast forecast() {
        return prediction.forecast();
    }

    private String size() {
        return "about %s rows%s; at least %s for certain"
                .formatted(
                        count(prediction.estimatedRows()),
                        inputs.definition().where().isPresent()
                                        || inputs.definition().asOf().isPresent()
                                ? ", estimated by testing the condition on a sample"
                                : "",
                        count(forecast().leastRows()));
    }

    private String pairsNotice() {
        return prediction.testsEveryPair()
                ? "\nTests    every pair of equal keys, about %s: --where has no window or inequality between the tables"
                        .formatted(count(forecast().pairs()))
                : "";
    }

    private String limitNotice() {
        return breach().map(breach -> "\nRefused  " + breach)
                .orElse(
                        isLikelyTooLarge()
                                ? "\nWarning  That is too large. As it is only an estimate, join would start, and stop at the limit."
                                : "");
    }

    private boolean isLikelyTooLarge() {
        return breach().isPresent()
                || ceiling.filter(limit -> limit.isLikelyBreachedBy(prediction)).isPresent();
    }

    private long keysOn(KeyPath path) {
        return forecast().hotKeys().stream().filter(key -> key.path() == path).count();
    }

    private static String describe(InputTable table, long rows, long nullKeys) {
        return "%s rows, of which %s can match nothing; %s in %s files of %s"
                .formatted(
                        count(rows),
                        count(nullKeys),
                        Units.bytes((double) table.bytes()),
                        count(table.fileCount()),
                        table.location());
    }

    private static JsonSummary json(HotKey key) {
        return new JsonSummary()
                .with("value", key.value())
                .with("left_rows", key.leftRows())
                .with("right_rows", key.rightRows())
                .with("pairs", key.pairs())
                .with("path", key.path().name().toLowerCase(Locale.ROOT));
    }
}
