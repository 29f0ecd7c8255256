package io.evenjoin.harness.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** An SVG line chart of seconds, on a logarithmic axis, against the Zipf exponent. */
record SkewChart(List<Point> points) {
    private static final int LEFT = 60;
    private static final int RIGHT = 560;
    private static final int TOP = 20;
    private static final int BOTTOM = 330;
    private static final List<Integer> GRID_SECONDS = List.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1000);
    /** One for each engine, in a palette that colour-blind readers can tell apart. */
    private static final List<String> COLOURS = List.of(
            "#0072b2", "#56b4e9", "#000000", "#d55e00", "#cc79a7", "#009e73", "#e69f00", "#999999", "#332288",
            "#882255", "#117733", "#999933", "#44aa99");

    /** A run that did not finish is drawn at its time limit. */
    record Point(Engine engine, double skew, double seconds, boolean finished) {
        static Point fromCsv(String line) {
            String[] cells = line.split(",", -1);
            return new Point(
                    Engine.named(cells[0]),
                    Double.parseDouble(cells[1]),
                    Double.parseDouble(cells[2]),
                    cells[3].equals("finished"));
        }

        String toCsv() {
            return String.format(
                    Locale.ROOT, "%s,%s,%.1f,%s", engine, skew, seconds, finished ? "finished" : "unfinished");
        }
    }

    String svg() {
        StringBuilder body = new StringBuilder(axes());
        var byEngine = points.stream().collect(groupingBy(Point::engine, TreeMap::new, Collectors.toList()));
        int legendY = TOP + 10;
        for (List<Point> line : byEngine.values()) {
            body.append(line(line, legendY));
            legendY += 20;
        }
        return """
                <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 720 380" font-family="sans-serif" font-size="13">
                <rect width="720" height="380" fill="white"/>
                %s<text x="580" y="%d">○ did not finish</text>
                <text x="310" y="370" text-anchor="middle">skew (Zipf exponent)</text>
                </svg>
                """.formatted(body, legendY + 10);
    }

    private String axes() {
        String seconds = GRID_SECONDS.stream()
                .filter(grid -> grid <= maxSeconds())
                .map(grid -> """
                        <path d="M%1$d %3$dH%2$d" stroke="#ddd"/><text x="%4$d" y="%3$d" dy="4" text-anchor="end">%5$d s</text>
                        """.formatted(LEFT, RIGHT, y(grid), LEFT - 8, grid))
                .collect(joining());
        String skews = points.stream()
                .map(Point::skew)
                .distinct()
                .map(skew -> "<text x=\"%d\" y=\"%d\" text-anchor=\"middle\">%s</text>\n"
                        .formatted(x(skew), BOTTOM + 20, skew))
                .collect(joining());
        return seconds + skews;
    }

    private String line(List<Point> line, int legendY) {
        Engine engine = line.get(0).engine();
        String colour = COLOURS.get(engine.ordinal());
        String path = line.stream()
                .map(point -> x(point.skew()) + "," + y(point.seconds()))
                .collect(joining(" "));
        String marks = line.stream()
                .map(point -> "<circle cx=\"%d\" cy=\"%d\" r=\"4\" fill=\"%s\"/>"
                        .formatted(x(point.skew()), y(point.seconds()), point.finished() ? colour : "white"))
                .collect(joining());
        return """
                <g stroke="%1$s" stroke-width="2"><polyline points="%2$s" fill="none"/>%3$s</g>
                <text x="580" y="%4$d" fill="%1$s">● %5$s</text>
                """.formatted(colour, path, marks, legendY, engine);
    }

    private long x(double skew) {
        double maxSkew = points.stream().mapToDouble(Point::skew).reduce(1, Math::max);
        return Math.round(LEFT + (RIGHT - LEFT) * skew / maxSkew);
    }

    private long y(double seconds) {
        return Math.round(BOTTOM - (BOTTOM - TOP) * Math.log(Math.max(1, seconds)) / Math.log(maxSeconds()));
    }

    private double maxSeconds() {
        return points.stream().mapToDouble(Point::seconds).reduce(10, Math::max);
    }
}
