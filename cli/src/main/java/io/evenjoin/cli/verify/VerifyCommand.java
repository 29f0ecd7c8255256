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
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.reference.verify.DistributedDuckDb;
import io.evenjoin.reference.verify.FingerprintCache;
import io.evenjoin.reference.verify.KeyRange;
import io.evenjoin.reference.verify.Restatements;
import io.evenjoin.reference.verify.Verifier;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.OutputColumn;
import io.evenjoin.storage.store.Concurrently;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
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
    /**
     * How many results the workers check at once. A single check leaves most of them idle, while a few group its inputs
     * or join its heaviest key.
     */
    private static final int RESULTS_AT_ONCE = 12;

    private final Set<DuckDb> opened = ConcurrentHashMap.newKeySet();
    private volatile boolean cancelled;

    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "DIR",
            arity = "1..*",
            description =
                    "A committed result, or iceberg:NAME[@SNAPSHOT][/COLUMN=VALUE]. The workers check several at once.")
    private List<String> folders;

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
            names = "--key-range",
            paramLabel = "I/N",
            description =
                    "Compares only the rows whose key is in the Ith of N equal ranges of its hash, such as 3/100.")
    private String keyRange = KeyRange.ALL.toString();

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

    /**
     * Gains a check of tables that one machine cannot hold: 77 s on 400 workers. It was not measured against one
     * DuckDB. It is off because it needs Spark and a shuffle, and cannot read Iceberg. Turn it on for a large result on
     * a cluster. See journal/verify-on-workers.md.
     */
    @Option(
            names = "--on-workers",
            description = "Runs a DuckDB on every worker instead of one here. The inputs must be Parquet.")
    private boolean onWorkers;

    /**
     * Saves the reference join for a second result of the same join: 37 s instead of 49 s. It is off because it needs a
     * folder that is kept, and gains nothing the first time. Turn it on to check one join's results repeatedly. See
     * journal/verify-on-workers.md.
     */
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
        if (!onWorkers) {
            return Interruption.guard(() -> verifyAll(console, settings.hadoop(), Optional.empty()), this::cancel);
        }
        return Session.run(() -> AuxiliaryJobs.settings(settings), console::tell, session -> {
            session.awaitWorkers(console::tell);
            DistributedDuckDb workers = new DistributedDuckDb(session.spark(), new AuxiliaryJobs(session));
            return Interruption.guard(() -> verifyAll(console, session.hadoop(), Optional.of(workers)), () -> {
                cancel();
                session.stop();
            });
        });
    }

    private int verifyAll(Console console, Configuration hadoop, Optional<DistributedDuckDb> workers) throws Exception {
        if (folders.size() == 1) {
            Verdict verdict;
            try (ProgressDisplay progress = console.progress()) {
                verdict = verify(folders.get(0), hadoop, workers, progress);
            }
            console.tell(verdict.sentence());
            console.printSummary(verdict.json().withUptime());
            return verdict.exitCode();
        }
        List<Verdict> verdicts = Concurrently.map(folders, onWorkers ? RESULTS_AT_ONCE : 1, folder -> {
            Verdict verdict = verifyAmongOthers(folder, hadoop, workers);
            console.tell(folder + ": " + verdict.sentence());
            return verdict;
        });
        long exact =
                verdicts.stream().filter(verdict -> verdict.exitCode() == 0).count();
        Verdict worst = Collections.max(verdicts, Verdict.BY_SEVERITY);
        console.tell("Verified %d of %d results.".formatted(exact, verdicts.size()));
        console.printSummary(JsonSummary.withStatus(worst.status())
                .withUptime()
                .with("results", verdicts.stream().map(Verdict::json).toList()));
        return worst.exitCode();
    }

    /** Verifies one of several results. An error becomes its verdict, so that the others are still checked. */
    private Verdict verifyAmongOthers(String folder, Configuration hadoop, Optional<DistributedDuckDb> workers) {
        try {
            return verify(folder, hadoop, workers, JoinProgress.NONE);
        } catch (Exception failure) {
            if (cancelled) {
                throw JobFailures.of(failure);
            }
            return Verdict.of(folder, JobFailures.of(failure));
        }
    }

    private Verdict verify(
            String folder, Configuration hadoop, Optional<DistributedDuckDb> workers, JoinProgress progress)
            throws Exception {
        try (DuckDb duckDb = new DuckDb(scratch)) {
            opened.add(duckDb);
            if (cancelled) {
                duckDb.cancel();
            }
            if (memory.isPresent()) {
                duckDb.limitMemory(memory.get());
            }
            ResultAsParquet parquet =
                    ResultAsParquet.open(hadoop, folder, onWorkers ? Optional.empty() : Optional.of(duckDb.scratch()));
            if (parquet.manifest().options().containsKey(WriteRequest.SQL)) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        folder + " was written by Spark SQL, and verify can repeat only the command join.",
                        "Compare it with the same query under spark.evenjoin.mode=never.");
            }
            Verifier verifier = new Verifier(
                    duckDb, hadoop, parquet.manifest(), workers, references.map(FingerprintCache::new), progress);
            return Verdict.of(folder, verifier.verify(parquet.files(), restatements(), KeyRange.parse(keyRange)));
        } catch (SQLException failure) {
            throw explained(failure);
        }
    }

    private void cancel() {
        cancelled = true;
        opened.forEach(DuckDb::cancel);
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
                reason.matches("(?i).*(unsupported|not implemented|is encrypted).*")
                        ? ErrorCode.UNREADABLE_COLUMN
                        : ErrorCode.CORRUPT_INPUT,
                "DuckDB cannot read the result or its inputs: " + reason,
                "Check the file that it names; nothing was verified.",
                failure);
    }
}
