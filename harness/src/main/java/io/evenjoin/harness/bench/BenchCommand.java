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
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        description =
                "Generates new data, runs evenjoin and its peers in turn, checks every answer and prints the times.",
        footer = "%nExample:%n  harness/run bench nightly --scale 0.25 --engines evenjoin,floor,duckdb,spark-salted")
public final class BenchCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "WORKLOAD", description = "The name of a script in workloads/, or a path.")
    private List<String> workloads;

    @Mixin
    private BenchOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        List<Results> results = new ArrayList<>();
        for (String workload : workloads) {
            results.add(Benchmark.run(workload, script(workload), options));
        }
        results.forEach(result -> System.out.print("\n" + result.table()));
        return results.stream().allMatch(Results::isSound) ? 0 : 1;
    }

    static String script(String workload) throws IOException {
        Path builtIn = Shell.HOME.resolve("workloads/" + workload + ".sql");
        return Files.readString(workload.endsWith(".sql") ? Path.of(workload) : builtIn);
    }
}
