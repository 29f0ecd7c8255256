package io.evenjoin.cli.verify;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.Interruption;
import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cli.console.ProgressDisplay;
import io.evenjoin.cli.session.AuxiliaryJobs;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkOptions;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.Units;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.reference.verify.DistributedDuckDb;
import io.evenjoin.reference.verify.FingerprintCache;
import io.evenjoin.reference.verify.Restatements;
import io.evenjoin.reference.verify.VerificationResult;
import io.evenjoin.reference.verify.Verifier;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.OutputColumn;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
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
        name = "verify",
        description = "Compares a result, row for row, with DuckDB's join of its inputs. Exits with 1 if they differ.",
        footer = "%nExample:%n  evenjoin verify joined")
public final class VerifyCommand implements Callable<Integer> {
    private static final int MISMATCH = 1;

    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "DIR", description = "A committed result, or iceberg:NAME[@SNAPSHOT][/COLUMN=VALUE].")
    private String folder;

    @Option(
            names = "--where",
            paramLabel = "CONDITION",
            description = "The join's condition in DuckDB's SQL, if it uses something that only Spark has.")
    private Optional<String> where = Optional.empty();

    @Option(names = "--left-filter", paramLabel = "CONDITION", description = "Likewise, the filter of the left table.")
    private Optional<String> leftFilter = Optional.empty();

    @Option(names = "--right-filter", paramLabel = "CONDITION", description = "Likewise, that of the right table.")
    private Optional<String> rightFilter = Optional.empty();

    @Option(
            names = "--select",
            paramLabel = "COLUMNS",
            description = "Likewise, some computed columns, each as EXPRESSION AS NAME.")
    private String select = "";

    @Option(
            names = "--ignore",
            paramLabel = "NAME[,NAME]",
            description = "Columns that are not compared, such as random ones.")
    private String ignored = "";

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            description = "DuckDB's limit, such as 8GB. By default, 80%% of all.")
    private Optional<String> memory = Optional.empty();

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "For spills, and for copies of what is on HDFS or in Iceberg. By default, ${DEFAULT-VALUE}.")
    private Path scratch;

    @Option(
            names = "--on-workers",
            description =
                    "Runs a DuckDB on every worker instead of one here. Each table's files must have the same columns.")
    private boolean onWorkers;

    @Option(
            names = "--references",
            paramLabel = "DIR",
            description =
                    "Caches the fingerprint of DuckDB's join in this local folder, for as long as the inputs are unchanged.")
    private Optional<Path> references = Optional.empty();

    @Mixin
    private SparkOptions sparkOptions;

    @Override
    public Integer call() throws Exception {
        Console console = Console.of(command);
        SparkSettings settings = sparkOptions.settings();
        VerificationResult result = onWorkers
                ? verifyOnWorkers(console, settings)
                : verify(console, settings.hadoop(), Optional.empty(), () -> {});
        console.tell(
                result.isExact()
                        ? "Verified: all " + Units.count(result.rows()) + " rows are exactly those of DuckDB's join."
                        : "MISMATCH. " + String.join(" ", result.discrepancies()));
        console.printSummary(JsonSummary.withStatus(result.isExact() ? "verified" : "mismatch")
                .with("rows", result.rows())
                .with("expected_rows", result.expectedRows())
                .withUptime()
                .with("discrepancies", result.discrepancies()));
        return result.isExact() ? 0 : MISMATCH;
    }

    private VerificationResult verifyOnWorkers(Console console, SparkSettings settings) throws Exception {
        try (Session session = new Session(AuxiliaryJobs.settings(settings))) {
            session.awaitWorkers(console::tell);
            DistributedDuckDb workers = new DistributedDuckDb(session.spark(), new AuxiliaryJobs(session));
            return verify(console, session.hadoop(), Optional.of(workers), session::stop);
        }
    }

    private VerificationResult verify(
            Console console, Configuration hadoop, Optional<DistributedDuckDb> workers, Runnable stopWorkers)
            throws Exception {
        try (DuckDb duckDb = new DuckDb(scratch);
                ProgressDisplay progress = console.progress()) {
            if (memory.isPresent()) {
                duckDb.limitMemory(memory.get());
            }
            ResultAsParquet parquet =
                    ResultAsParquet.open(hadoop, folder, onWorkers ? Optional.empty() : Optional.of(duckDb.scratch()));
            Verifier verifier = new Verifier(
                    duckDb, hadoop, parquet.manifest(), workers, references.map(FingerprintCache::new), progress);
            return Interruption.guard(() -> verifier.verify(parquet.files(), restatements()), () -> {
                duckDb.cancel();
                stopWorkers.run();
            });
        } catch (SQLException failure) {
            throw explained(failure);
        }
    }

    private Restatements restatements() {
        List<OutputColumn.Computed> columns = ColumnNames.splitSelection(select).stream()
                .map(item -> OutputColumn.Computed.parse(item)
                        .orElseThrow(() -> new EvenJoinException(
                                ErrorCode.BAD_OPTION,
                                "--select has '" + item + "'.",
                                "Write each column as EXPRESSION AS NAME.")))
                .toList();
        return new Restatements(where, new Both<>(leftFilter, rightFilter), columns, ColumnNames.split(ignored));
    }

    private static Exception explained(SQLException failure) {
        String reason = DuckDb.reason(failure);
        if (reason.startsWith("Out of Memory") || reason.contains("No space left")) {
            return new EvenJoinException(
                    ErrorCode.JOB_FAILED,
                    "DuckDB ran out of room: " + reason,
                    "Raise --memory, or move --scratch.",
                    failure);
        }
        return new EvenJoinException(
                reason.matches("(?i).*(unsupported|not implemented).*")
                        ? ErrorCode.UNREADABLE_COLUMN
                        : ErrorCode.CORRUPT_INPUT,
                "DuckDB cannot read the result or its inputs: " + reason,
                "Check the file that it names; nothing was verified.",
                failure);
    }
}
