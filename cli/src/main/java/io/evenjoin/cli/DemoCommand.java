package io.evenjoin.cli;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.Units;
import io.evenjoin.spark.report.HotKeyTable;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Manifest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import org.apache.hadoop.conf.Configuration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command. It prints each command that it runs, so that a user can copy them. */
@Command(name = "demo", description = "Generates skewed clicks and impressions, joins them, and verifies the result.")
final class DemoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Option(names = "--scale", paramLabel = "N", description = "1 is 20 million clicks. By default, ${DEFAULT-VALUE}.")
    private String scale = "0.1";

    @Option(names = "--out", paramLabel = "DIR", description = "Keeps the tables and the result there.")
    private Optional<Path> outFolder = Optional.empty();

    @Override
    public Integer call() throws IOException {
        Path folder = outFolder.isPresent() ? outFolder.get() : Files.createTempDirectory("evenjoin-demo");
        try {
            return demonstrate(Console.of(command), folder);
        } finally {
            if (outFolder.isEmpty()) {
                PathUtils.deleteDirectory(folder);
            }
        }
    }

    private int demonstrate(Console console, Path folder) {
        // On this machine, whatever a site's settings make the default file system and master.
        String out = "file:" + folder.resolve("joined").toAbsolutePath();
        List<List<String>> steps = List.of(
                List.of("generate", "nightly", "--scale", scale, "--out", folder.toString()),
                List.of(
                        "join",
                        "file:" + folder.resolve("left").toAbsolutePath(),
                        "file:" + folder.resolve("right").toAbsolutePath(),
                        "--on",
                        "device_id",
                        "--how",
                        "full",
                        "--out",
                        out,
                        "--conf",
                        Setting.SHOWN_KEYS.key() + "=5",
                        "--master",
                        "local[*]"),
                List.of("verify", out));
        for (List<String> step : steps) {
            console.tell("\n$ evenjoin " + String.join(" ", step));
            StringWriter summary = new StringWriter();
            int exitCode = Main.run(new PrintWriter(summary, true), console.err(), step.toArray(String[]::new));
            if (exitCode != 0) {
                console.out().println(summary.toString().strip());
                return exitCode;
            }
        }
        printSummary(console, Manifest.read(new Configuration(), new org.apache.hadoop.fs.Path(out)));
        return 0;
    }

    private static void printSummary(Console console, Manifest manifest) {
        JoinReport report = manifest.report();
        console.out().println("""

                %s clicks and %s impressions joined into %s rows, which DuckDB confirms.
                The engine found these hot keys by itself:
                %s

                Next: `evenjoin join --help` for your own tables, and `evenjoin cluster --help` for more machines.""".formatted(
                        Units.count(report.counts().left()),
                        Units.count(report.counts().right()),
                        Units.count(manifest.rows()),
                        HotKeyTable.of(report.hotKeys())));
        console.printSummary(JsonSummary.withStatus("verified")
                .with("rows", manifest.rows())
                .withUptime()
                .withRounded("load_ratio", report.loadRatio())
                .withRounded("byte_load_ratio", report.byteLoadRatio()));
    }
}
