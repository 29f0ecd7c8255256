package io.evenjoin.cli.report;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cli.session.SparkOptions;
import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.report.ReportPage;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "report",
        description = "Writes one self-contained HTML page about a committed join: loads, hot keys and timeline.",
        footer = "%nExample:%n  evenjoin report joined --redact --out for-the-vendor.html")
public final class ReportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "DIR", description = "A committed result, or iceberg:NAME[@SNAPSHOT][/COLUMN=VALUE].")
    private String folder;

    @Option(names = "--out", paramLabel = "FILE", description = "By default, NAME-report.html in the current folder.")
    private Optional<Path> out = Optional.empty();

    /**
     * Gains a page that shows no key; there is no gain to measure. It is off because the hot keys' values are what
     * explains a skew. Turn it on for readers who may not see the data. No journal entry covers it;
     * journal/bug-s12-manifest-and-umask.md covers keys in the manifest.
     */
    @Option(names = "--redact", description = "Leaves out key values, and the options that may hold some.")
    private boolean redact;

    @Mixin
    private SparkOptions sparkOptions;

    @Override
    public Integer call() throws IOException {
        Configuration hadoop = sparkOptions.settings().hadoop();
        boolean table = IcebergCatalog.holds(folder);
        Manifest manifest = table
                ? IcebergCatalog.of(hadoop).manifest(folder)
                : Manifest.read(hadoop, TableFiles.qualified(hadoop, folder));
        String name = table
                ? folder.substring(IcebergCatalog.SCHEME.length()).replace('/', '-')
                : TableFiles.qualified(hadoop, folder).getName();
        Path page = out.orElse(Path.of(name + "-report.html")).toAbsolutePath();
        try {
            Files.writeString(page, new ReportPage(name, manifest, redact).html());
        } catch (FileSystemException failure) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "Cannot write " + page + ".",
                    "Give --out a file in a folder that exists.",
                    failure);
        }
        Console console = Console.of(command);
        console.tell("Open " + page.toUri() + " in a browser.");
        console.printSummary(JsonSummary.withStatus("reported").with("report", page));
        return 0;
    }
}
