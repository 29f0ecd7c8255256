package io.evenjoin.harness.bench;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        description =
                "Generates new data, runs evenjoin and its peers in turn, checks every answer and prints the times.",
        footer = "%nExample:%n  harness/run bench nightly:1 uniform:5 grocery --engines evenjoin,duckdb,polars,sail")
public final class BenchCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "WORKLOAD[:SCALE]",
            description = "The name of a script in workloads/, or grocery, or a script's path.")
    private List<String> workloads;

    @Mixin
    private BenchOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        List<Results> results = new ArrayList<>();
        for (String workload : workloads) {
            results.add(Benchmark.run(Workload.named(workload, options.scale), options));
        }
        System.out.print("\n" + Results.table(results));
        return results.stream().allMatch(Results::passed) ? 0 : 1;
    }
}
