package io.evenjoin.harness.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "sweep",
        description = "Runs the zipf workload at several skews, and charts each engine's time against skew.")
public final class SweepCommand implements Callable<Integer> {
    @Option(names = "--skews", split = ",", defaultValue = "0,0.5,0.75,1,1.25,1.5", description = "Zipf exponents.")
    private List<Double> skews;

    @Option(names = "--csv", description = "Where the figures go. The chart goes beside them, as .svg.")
    private Path csv = Path.of("skew.csv");

    /**
     * Saves the whole sweep; the time was not measured. It is off because it measures nothing. Turn it on after a
     * change to the charts. No journal entry covers it.
     */
    @Option(names = "--redraw", description = "Runs nothing, and charts the figures that are already there.")
    private boolean redraw;

    @Mixin
    private BenchOptions options;

    private boolean passed = true;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        if (!redraw) {
            Files.write(csv, measure().stream().map(SkewChart.Point::toCsv).toList());
        }
        List<String> lines = Files.readAllLines(csv);
        SkewChart chart =
                new SkewChart(lines.stream().map(SkewChart.Point::fromCsv).toList());
        Files.writeString(Path.of(csv.toString().replaceFirst("(\\.csv)?$", ".svg")), chart.svg());
        lines.forEach(System.out::println);
        return passed ? 0 : 1;
    }

    private List<SkewChart.Point> measure() throws IOException, InterruptedException, SQLException {
        List<SkewChart.Point> points = new ArrayList<>();
        for (double skew : skews) {
            String script = "SET VARIABLE skew = " + skew + ";\n"
                    + Workload.named("zipf", options.scale).script();
            Results results = Benchmark.run(new Workload("zipf(" + skew + ")", options.scale, script), options);
            System.err.println(Results.table(List.of(results)));
            passed &= results.passed();
            for (Engine engine : options.engines) {
                boolean finished = results.failure(engine).isEmpty();
                points.add(new SkewChart.Point(
                        engine, skew, finished ? results.medianSeconds(engine) : options.timeoutSeconds, finished));
            }
        }
        return points;
    }
}
