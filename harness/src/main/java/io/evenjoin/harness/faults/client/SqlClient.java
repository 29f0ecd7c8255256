package io.evenjoin.harness.faults.client;

import io.evenjoin.harness.faults.history.SqlRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Submits a statement through the frontend that it names. */
public record SqlClient(Client client, StockSpark stock) {
    /** The lines of {@link StageListener}. */
    private static final Pattern STAGE = Pattern.compile("^stage: (\\w+)");

    public RunningCommand submit(SqlRequest request, Path log) throws IOException {
        Map<String, String> settings = new TreeMap<>(StockSpark.AS_IF_LARGE);
        settings.putAll(request.settings());
        Map<String, String> events = eventLog(log).settings();
        settings.putAll(events);
        return switch (request.frontend()) {
            case JOIN_COMMAND -> new RunningCommand(join(request, events), RunningCommand.PROGRESS, log);
            case SQL_COMMAND -> new RunningCommand(sql(request, settings), STAGE, log);
            case SPARK_WITH_JAR, CONTROL -> new RunningCommand(application(request, settings), STAGE, log);
        };
    }

    public static EventLog eventLog(Path log) {
        return new EventLog(Path.of(log + ".events").toAbsolutePath());
    }

    /** It is asked only for the full join of the two tables. */
    private ProcessBuilder join(SqlRequest request, Map<String, String> events) {
        ProcessBuilder join = client.command(
                "join",
                request.clicks(),
                Store.IMPRESSIONS,
                "--on=device_id",
                "--how=full",
                "--out=" + Store.RESULTS + "/" + request.out());
        join.command().addAll(Client.options(client.settings()));
        join.command().addAll(Client.options(events));
        return join;
    }

    private ProcessBuilder sql(SqlRequest request, Map<String, String> settings) {
        ProcessBuilder sql = client.command(
                "sql",
                "--table=clicks=" + request.clicks(),
                "--table=impressions=" + Store.IMPRESSIONS,
                "--conf=spark.extraListeners=" + StageListener.NAME,
                request.queries().get(0));
        sql.command().addAll(Client.options(settings));
        // The launcher puts this on the class path, where Spark looks for the listener.
        sql.environment().put("HADOOP_CONF_DIR", StockSpark.harnessJar());
        return sql;
    }

    private ProcessBuilder application(SqlRequest request, Map<String, String> settings) throws IOException {
        return new ProcessBuilder(
                        Stream.concat(client.commandPrefix().stream(), stock.submit(request, settings).stream())
                                .toList())
                .directory(stock.home().toFile());
    }
}
