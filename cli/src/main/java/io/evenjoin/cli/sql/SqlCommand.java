package io.evenjoin.cli.sql;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.Interruption;
import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkOptions;
import io.evenjoin.cli.table.InputTable;
import io.evenjoin.cli.table.NamedValues;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.script.ScannedFiles;
import io.evenjoin.storage.definition.ReadOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "sql",
        description =
                "Runs a Spark SQL query and prints its rows as CSV. Counts and sums over a join do not expand it.",
        footer = """
                %nExamples:
                  evenjoin sql --table c=clicks --table i=impressions \\
                      "SELECT campaign, sum(cost) FROM c JOIN i USING (device_id) GROUP BY ALL"
                  evenjoin sql --result j=joined "SELECT country, count(*) FROM j GROUP BY ALL"
                """)
public final class SqlCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "QUERY", description = "A read-only query. Its rows must fit in memory.")
    private String query;

    @Option(names = "--table", paramLabel = "NAME=PATH", description = "A table, as join takes it. May be repeated.")
    private List<String> tables = new ArrayList<>();

    @Option(
            names = "--result",
            paramLabel = "NAME=DIR",
            description = "A committed result, packed or not. May be repeated.")
    private List<String> results = new ArrayList<>();

    @Option(
            names = "--option",
            paramLabel = "[NAME.]KEY=VALUE",
            description = "How the files of all tables, or of the named one, are read, as for join. May be repeated.")
    private List<String> options = new ArrayList<>();

    @Mixin
    private SparkOptions sparkOptions;

    @Override
    public Integer call() throws Exception {
        Console console = Console.of(command);
        return Session.run(() -> sparkOptions.settings().withExtension(), console::tell, session -> {
            List<String> lines = Interruption.guard(() -> answer(session, console), session::stop);
            console.out().println(String.join(System.lineSeparator(), lines));
            console.printSummary(JsonSummary.withStatus("answered")
                    .with("rows", lines.size() - 1)
                    .withUptime());
            return 0;
        });
    }

    private List<String> answer(Session session, Console console) throws Exception {
        try {
            SparkSession spark = session.prepare(() -> withTables(session));
            // Accept only queries. A failed attempt is retried, which is not safe for a statement that writes.
            spark.sessionState().sqlParser().parseQuery(query);
            session.awaitWorkers(console::tell);
            return session.monitor().runReading(() -> {
                Dataset<Row> rows = UnreadableColumns.checked(spark.sql(query));
                ScannedFiles.requireNoTableLogOutsideViews(rows.queryExecution().analyzed());
                return CsvLines.of(rows);
            });
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            EvenJoinException error = JobFailures.of(failure);
            Throwable cause = failure instanceof AnalysisException ? failure : error.getCause();
            if (cause instanceof AnalysisException && error.code() != ErrorCode.MISSING_CLASS) {
                throw new EvenJoinException(
                        ErrorCode.BAD_QUERY, JobFailures.gist(cause), "Correct the query.", failure);
            }
            if (error.code() == ErrorCode.BAD_CONDITION) {
                throw new EvenJoinException(ErrorCode.BAD_QUERY, error.problem(), "Correct the query.", failure);
            }
            throw failure;
        }
    }

    /** A prefix that names no table stays in the key, which every format then refuses. */
    private ReadOptions optionsOf(String table, Set<String> names) {
        return NamedValues.readOptions(
                options.stream()
                        .filter(option -> names.stream().noneMatch(name -> option.startsWith(name + ".")))
                        .toList(),
                options.stream()
                        .filter(option -> option.startsWith(table + "."))
                        .map(option -> option.substring(table.length() + 1))
                        .toList());
    }

    private SparkSession withTables(Session session) throws IOException {
        Map<String, String> paths = NamedValues.of("--table", tables);
        Map<String, InputTable> sources = new LinkedHashMap<>();
        for (Map.Entry<String, String> table : paths.entrySet()) {
            sources.put(
                    table.getKey(),
                    InputTable.open(
                            session.hadoop(),
                            new InputTable.Source(table.getValue(), optionsOf(table.getKey(), paths.keySet()))));
        }
        SparkSession spark = session.spark();
        sources.forEach((name, source) -> source.read(spark).createOrReplaceTempView(name));
        NamedValues.of("--result", results)
                .forEach((name, folder) ->
                        spark.read().format("evenjoin").load(folder).createOrReplaceTempView(name));
        return spark;
    }
}
