package io.evenjoin.cli.generate;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.Interruption;
import io.evenjoin.cli.console.Summary;
import io.evenjoin.cli.duckdb.DuckDb;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "generate",
        description = "Writes a workload's two tables, DIR/left and DIR/right.",
        footer = "%nExample:%n  evenjoin generate nightly --scale 0.1 --seed 7 --out data")
public final class GenerateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "WORKLOAD",
            description =
                    "nightly, uniform, three-percent, attribution or another of workloads/, or the path of such a script.")
    private String workloadName;

    @Option(
            names = "--scale",
            paramLabel = "N",
            defaultValue = "1",
            description = "1, the default, is 20 million clicks and 6 million impressions.")
    private BigDecimal scale;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "The same seed gives the same rows.")
    private long seed;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "The folder for both tables.")
    private Path out;

    @Override
    public Integer call() throws Exception {
        Workload workload = Workload.named(workloadName);
        Path left = out.resolve("left");
        Path right = out.resolve("right");
        check(List.of(left, right));
        Console console = Console.of(command);
        console.tell("Generating " + workload.name() + " at scale " + scale.toPlainString() + " in " + out);
        try (DuckDb duckDb = new DuckDb(out)) {
            Interruption.guard(() -> workload.write(duckDb, out, scale, seed), duckDb::cancel);
        }
        Summary summary = Summary.withStatus("generated").with("left", left).with("right", right);
        workload.joinOptions().forEach(summary::with);
        console.conclude(summary);
        return 0;
    }

    private void check(List<Path> tables) {
        if (scale.signum() <= 0) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "--scale is " + scale + ".", "Give a positive number, such as 0.1.");
        }
        for (Path table : tables) {
            if (Files.exists(table)) {
                throw new EvenJoinException(
                        ErrorCode.OUTPUT_EXISTS, table + " already exists.", "Delete it, or choose another --out.");
            }
        }
    }
}
