package io.evenjoin.harness.limit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** A job's summary as Markdown. */
record PhaseTable(JsonNode summary) {
    private static final List<String> TIMES = List.of("start", "half", "ninety", "last");
    private static final List<String> SHARES = List.of("computing", "sending", "disk", "waiting");

    /** The bytes of one kind in all phases. */
    long bytes(String kind) {
        return summary.findValues("bytes").stream()
                .mapToLong(bytes -> bytes.path(kind).asLong())
                .sum();
    }

    String text(double limitSeconds) {
        double seconds = summary.get("seconds").asDouble();
        String total = String.format(
                Locale.ROOT, "**The job took %.1f s, or %.1f times the limit.**", seconds, seconds / limitSeconds);
        if (!summary.has("phases")) {
            return total + "\n";
        }
        StringBuilder table = new StringBuilder(
                "| phase | from | half done | 90% | last | computing | sending | disk | waiting | processors: executor, others, stolen, idle | waited for |\n"
                        + "| --- ".repeat(11) + "|\n");
        StringBuilder lastOnes = new StringBuilder();
        double tails = 0;
        for (JsonNode phase : summary.get("phases")) {
            table.append(row(phase));
            tails += phase.get("last").asDouble() - phase.get("ninety").asDouble();
            if (phase.hasNonNull("why_last")) {
                lastOnes.append("- `%s`: %s\n"
                        .formatted(
                                phase.get("name").asText(),
                                phase.get("why_last").asText()));
            }
        }
        return String.format(
                Locale.ROOT,
                "%s Its tails were %.1f%% of that, and its load ratio %s. %s%n%n%s%n%s",
                total,
                100 * tails / seconds,
                summary.get("load_ratio"),
                summary.path("main_cause").asText().replaceFirst(".*of which the", "The"),
                table,
                lastOnes);
    }

    private static String row(JsonNode phase) {
        List<String> cells = new ArrayList<>(List.of("`" + phase.get("name").asText() + "`"));
        TIMES.forEach(time ->
                cells.add(String.format(Locale.ROOT, "%.1f", phase.get(time).asDouble())));
        SHARES.forEach(share -> cells.add(percent(phase.path("shares").path(share))));
        StringJoiner processors = new StringJoiner(", ");
        phase.path("processors").forEach(share -> processors.add(percent(share)));
        cells.add(processors.toString());
        StringJoiner waits = new StringJoiner(", ");
        phase.path("waited_for")
                .properties()
                .forEach(wait -> waits.add(wait.getKey().replace('_', ' ') + " " + percent(wait.getValue())));
        cells.add(waits.toString());
        return "| " + String.join(" | ", cells) + " |\n";
    }

    private static String percent(JsonNode share) {
        return share.isMissingNode() ? "" : Math.round(100 * share.asDouble()) + "%";
    }
}
