package io.evenjoin.harness.bench;

import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "logs",
        description = "Runs bench on the workloads that are shaped like ad logs, and ends with one line for each.",
        footer = "%nExample:%n  harness/run logs look-back conversions --size large",
        defaultValueProvider = LogsCommand.Defaults.class)
public final class LogsCommand implements Callable<Integer> {
    private static final List<Log> LOGS = List.of(
            new Log("look-back", 5, 13),
            new Log("conversions", 5, 40),
            new Log("enrichment", 5, 30),
            new Log("bid-requests", 5, 12),
            new Log("shoppers", 5, 12),
            new Log("households", 5, 6),
            new Log("click-spam", 5, 5),
            new Log("labels", 5, 28),
            new Log("decoy", 5, 15),
            new Log("sparse", 5, 32));

    /** Spark then prints its counters when it stops, the bytes that it read among them. */
    private static final Map<String, String> PRINT_COUNTERS = Map.of(
            "spark.metrics.conf.driver.sink.console.class", "org.apache.spark.metrics.sink.ConsoleSink",
            "spark.metrics.conf.driver.sink.console.unit", "days");

    enum Size {
        SMALL,
        LARGE
    }

    private record Log(String name, int smallScale, int largeScale) {}

    @Parameters(paramLabel = "WORKLOAD[:SCALE]", description = "As for bench. By default, all the logs.")
    private List<String> workloads = LOGS.stream().map(Log::name).toList();

    @Option(
            names = "--size",
            description =
                    "small is 3 to 4 GB of each log. At large, the fastest peer needs about 30 s on 32 cores, as far as 75 GB of disk allow. --scale multiplies it.")
    private Size size = Size.SMALL;

    @Mixin
    private BenchOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        options.settings.putAll(PRINT_COUNTERS);
        Map<String, Results> results = new LinkedHashMap<>();
        for (String argument : workloads) {
            Workload workload = Workload.named(argument, scaleOf(argument));
            results.put(workload.name() + " " + workload.scale(), Benchmark.run(workload, options));
        }
        System.out.print("\n" + Results.table(List.copyOf(results.values())) + "\n" + new Summary(results).table());
        return results.values().stream().allMatch(Results::passed) ? 0 : 1;
    }

    private BigDecimal scaleOf(String name) {
        return LOGS.stream()
                .filter(log -> log.name().equals(name))
                .map(log -> BigDecimal.valueOf(size == Size.SMALL ? log.smallScale() : log.largeScale()))
                .findFirst()
                .orElse(BigDecimal.ONE)
                .multiply(options.scale);
    }

    static final class Defaults implements IDefaultValueProvider {
        private static final Map<String, String> VALUES =
                Map.of("--engines", "evenjoin,duckdb,sail,polars", "--peer-limit", "1.5");

        @Override
        public String defaultValue(ArgSpec argument) {
            return argument instanceof OptionSpec option ? VALUES.get(option.longestName()) : null;
        }
    }
}
