package io.evenjoin.harness.faults.client;

import io.evenjoin.harness.faults.history.SqlRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Submits a statement through the frontend that it names. */
public record SqlClient(Client client, StockSpark stock) {
    /** The lines of {@link StageListener}. */
    private static final Pattern STAGE = Pattern.compile("^stage: (\\w+)");

    public RunningCommand submit(SqlRequest request, Path log) throws IOException {
        return switch (request.frontend()) {
            case JOIN_COMMAND -> new RunningCommand(join(request), RunningCommand.PROGRESS, log);
            case SQL_COMMAND -> new RunningCommand(sql(request), STAGE, log);
            case SPARK_WITH_JAR, CONTROL -> new RunningCommand(application(request), STAGE, log);
        };
    }

    /** It is asked only for the full join of the two tables. */
    private ProcessBuilder join(SqlRequest request) {
        return client.command(
                "join",
                request.clicks(),
                Store.IMPRESSIONS,
                "--on=device_id",
                "--how=full",
                "--out=" + Store.RESULTS + "/" + request.out());
    }

    private ProcessBuilder sql(SqlRequest request) {
        ProcessBuilder sql = client.command(
                "sql",
                "--table=clicks=" + request.clicks(),
                "--table=impressions=" + Store.IMPRESSIONS,
                "--conf=spark.extraListeners=" + StageListener.NAME,
                request.queries().get(0));
        StockSpark.AS_IF_LARGE.forEach((key, value) -> sql.command().add("--conf=" + key + "=" + value));
        // The launcher puts this on the class path, where Spark looks for the listener.
        sql.environment().put("HADOOP_CONF_DIR", StockSpark.harnessJar());
        return sql;
    }

    private ProcessBuilder application(SqlRequest request) throws IOException {
        return new ProcessBuilder(Stream.concat(client.commandPrefix().stream(), stock.submit(request).stream())
                        .toList())
                .directory(stock.home().toFile());
    }
}
