package io.evenjoin.spark.report;

import io.evenjoin.core.report.Units;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An SVG chart with one bar per worker, busiest first. Lines mark the average load and the promised limit of twice
 * that.
 */
record LoadChart(List<Bar> bars) {
    private static final double WIDTH = 440;
    private static final double HEIGHT = 180;
    private static final double PROMISED_RATIO = 2;
    /** The least width of an overloaded worker's bar, so that one in a thousand is still visible. */
    private static final double MIN_OVERLOADED_WIDTH = 2;

    /** @param ratio the worker's load over the average */
    record Bar(String label, double ratio) {}

    LoadChart {
        bars = bars.stream()
                .sorted(Comparator.comparingDouble(Bar::ratio).reversed())
                .toList();
    }

    double worstRatio() {
        return bars.isEmpty() ? 1 : bars.get(0).ratio();
    }

    Html svg() {
        boolean roomForBothLabels = y(1) - y(PROMISED_RATIO) > 12;
        return Html.of(
                "<svg viewBox=\"0 -6 520 192\" role=\"img\" aria-label=\"Load of each worker\">%s%s%s</svg>",
                Html.join(IntStream.range(0, bars.size())
                        .map(i -> bars.size() - 1 - i)
                        .mapToObj(this::bar)),
                line("average", 1, roomForBothLabels ? "average" : ""),
                line("promise", PROMISED_RATIO, "2× promise"));
    }

    private Html bar(int rank) {
        Bar bar = bars.get(rank);
        double pitch = WIDTH / bars.size();
        boolean overloaded = bar.ratio() > PROMISED_RATIO;
        double width = pitch > 5 ? pitch * 0.85 : pitch;
        return Html.of(
                "<rect class=\"%s\" x=\"%.2f\" y=\"%.2f\" width=\"%.2f\" height=\"%.2f\"><title>%s: %s×</title></rect>",
                overloaded ? "over" : "within",
                rank * pitch,
                y(bar.ratio()),
                overloaded ? Math.max(width, MIN_OVERLOADED_WIDTH) : width,
                HEIGHT - y(bar.ratio()),
                bar.label(),
                Units.ratio(bar.ratio()));
    }

    private Html line(String style, double ratio, String label) {
        return Html.of(
                "<g class=\"%s\"><path d=\"M0 %.2fH%.0f\"/><text x=\"%.0f\" y=\"%.2f\">%s</text></g>",
                style, y(ratio), WIDTH, WIDTH + 6, y(ratio) + 4, label);
    }

    private double y(double ratio) {
        return HEIGHT * (1 - ratio / Math.max(worstRatio(), PROMISED_RATIO * 1.15));
    }
}
