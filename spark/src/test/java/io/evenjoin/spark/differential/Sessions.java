package io.evenjoin.spark.differential;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.UnfinishedWrite;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.suites.Suites;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.optimizer.InferFiltersFromConstraints;
import org.apache.spark.sql.catalyst.optimizer.PushDownPredicates;
import org.apache.spark.sql.catalyst.optimizer.PushExtraPredicateThroughJoin;
import org.apache.spark.sql.catalyst.optimizer.PushPredicateThroughJoin;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AQEPropagateEmptyRelation;
import org.apache.spark.sql.types.DataTypes;

/** Two sessions with the same tables and settings: a stock Spark, which shuffles its joins, and one with the extension. */
final class Sessions {
    static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

    /** The settings that give even the smallest joins to our operator. */
    static final Map<String, String> FORCED = Map.ofEntries(
            Map.entry(Setting.MODE.key(), "always"),
            Map.entry(Setting.MIN_PAIRS.key(), "0"),
            Map.entry(Setting.MIN_JOIN_BYTES.key(), "0"),
            Map.entry("spark.sql.autoBroadcastJoinThreshold", "-1"));

    /** What our operator was seen to do for a query. */
    enum Event {
        JOINED,
        HOT_KEY,
        LATER_ROUND,
        SPILLED,
        AGGREGATED,
        AFTER_SPARKS_SHUFFLE,
        COMMITTED
    }

    /** A session without a parent would add a listener of its own, which records every later query and fills the heap. */
    private static SparkSession stockParent;

    private static SparkSession ourParent;

    private final SparkSession stock;
    private final SparkSession ours;
    private final Path folder;
    private final Set<Event> events = new HashSet<>();
    private String planText = "";

    Sessions(Path folder) {
        this.folder = folder;
        // A thread of a pool may have inherited an earlier test's session, which Spark 3.5 would use though it has
        // stopped.
        SparkSession.clearActiveSession();
        stock = stockParent.newSession();
        ours = ourParent.newSession();
        FORCED.forEach(this::set);
        set("spark.sql.planChangeValidation", "true");
        set("spark.sql.shuffle.partitions", "3");
        set("spark.sql.session.timeZone", "UTC");
        set("spark.sql.datetime.java8API.enabled", "true");
        set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS");
        // Once one side proves empty, this rule drops the other, whose errors then count only if they came first.
        stock.conf().set("spark.sql.adaptive.optimizer.excludedRules", AQEPropagateEmptyRelation.ruleName());
        for (SparkSession session : List.of(stock, ours)) {
            session.udf().register("parse_int", (UDF1<String, Integer>) Integer::valueOf, DataTypes.IntegerType);
        }
    }

    /** Starts the context that all sessions share. */
    static SparkSession start() {
        stockParent = SparkLine.create(builder().master("local[" + THREADS + "]"));
        ourParent = SparkLine.create(builder().withExtensions(new EvenJoinExtensions()));
        return stockParent;
    }

    void set(String key, String value) {
        stock.conf().set(key, value);
        ours.conf().set(key, value);
    }

    /** Spark asks the thread's active session whether it may make rows with nanoseconds. */
    void activateStock() {
        SparkSession.setActiveSession(stock);
    }

    void unset(String key) {
        stock.conf().unset(key);
        ours.conf().unset(key);
    }

    /** Stores a query's rows as Parquet, to be read under this name. */
    void table(String name, String query) {
        Path files = newPath();
        stock.sql(query).write().parquet(files.toString());
        table(name, files);
    }

    void table(String name, Path files) {
        String path = files.toString();
        stock.read().parquet(path).createOrReplaceTempView(name);
        ours.read().schema(stock.table(name).schema()).parquet(path).createOrReplaceTempView(name);
    }

    /**
     * Gives the table three copies of each row of the kind 'n', by a join. The extension reads its committed result through
     * {@code format("evenjoin")}, and the stock session a copy of its own.
     *
     * @return whether the result has a packed product
     */
    boolean replaceByResult(String name, boolean packed) {
        String join = "SELECT %s FROM %s l JOIN VALUES 'n', 'n', 'n', 'x' r(kind) ON l.kind = r.kind"
                .formatted(String.join(", ", stock.table(name).columns()).replace("kind", "r.kind"), name);
        Path result = newPath();
        SparkSession writer = ourParent.newSession();
        writer.conf().set(Setting.MIN_PACKED_PAIRS.key(), 1);
        writer.conf().set(Setting.MIN_TASK_ROWS.key(), 4);
        writer.read().parquet(stock.table(name).inputFiles()).createOrReplaceTempView(name);
        Map<String, String> options = packed ? Map.of(WriteRequest.PACKED, "true") : Map.of();
        CommittedJoin.run(
                writer.sql(join), new WriteRequest(result.toString(), false, "l", "r", options), JoinProgress.NONE);
        table(name, join);
        ours.read().format("evenjoin").load(result.toString()).createOrReplaceTempView(name);
        return Stream.of(result.toFile().list()).anyMatch(file -> file.startsWith("_left-"));
    }

    /** Makes a view in each session. */
    void view(String name, Function<SparkSession, Dataset<Row>> rows) {
        List.of(stock, ours).forEach(session -> rows.apply(session).createOrReplaceTempView(name));
    }

    Dataset<Row> planned(String query) {
        return ours.sql(query);
    }

    /** The extension's first plan of a query, or of its write to a Parquet table. Neither is run. */
    SparkPlan physicalPlan(String query, boolean written) {
        if (!written) {
            return ours.sql(query).queryExecution().executedPlan();
        }
        ours.sql("DROP TABLE IF EXISTS result");
        ours.sql("CREATE TABLE result (%s) USING parquet LOCATION '%s'"
                .formatted(ours.sql(query).schema().toDDL(), newPath()));
        LogicalPlan insert =
                assertDoesNotThrow(() -> ours.sessionState().sqlParser().parsePlan("INSERT INTO result " + query));
        return ours.sessionState()
                .executePlan(insert, CommandExecutionMode.SKIP())
                .executedPlan();
    }

    Outcome ofStock(String query) {
        return attempt(() -> stock.sql(query).collectAsList());
    }

    /** The same without filters inside Parquet's reader, which takes -0.0 to be less than 0.0. */
    Outcome ofStockWithoutPushdown(String query) {
        String setting = "spark.sql.parquet.filterPushdown";
        stock.conf().set(setting, false);
        try {
            return ofStock(query);
        } finally {
            stock.conf().unset(setting);
        }
    }

    boolean isAnsi() {
        return stock.sessionState().conf().ansiEnabled();
    }

    /** The same with every filter left where the query has it. */
    Outcome ofStockAsWritten(String query) {
        String setting = "spark.sql.optimizer.excludedRules";
        stock.conf()
                .set(
                        setting,
                        String.join(
                                ",",
                                PushDownPredicates.ruleName(),
                                PushPredicateThroughJoin.ruleName(),
                                PushExtraPredicateThroughJoin.ruleName(),
                                InferFiltersFromConstraints.ruleName()));
        try {
            return ofStock(query);
        } finally {
            stock.conf().unset(setting);
        }
    }

    /**
     * Whether a stock Spark gives this error on one of the query's joins that feeds another, when it reads that join to its end. A merge join
     * stops reading one side once the other has ended. Joins under a limit do not count, since we must stop early there too.
     */
    boolean isErrorOfLowerJoin(String query, Outcome failed) {
        return lowerJoins(stock.sql(query).queryExecution().optimizedPlan(), false)
                .map(join -> attempt(() -> {
                    long unused = stock.sessionState()
                            .executePlan(join, CommandExecutionMode.SKIP())
                            .toRdd()
                            .count();
                    return List.of();
                }))
                .anyMatch(alone -> alone.failed() && alone.lines().equals(failed.lines()));
    }

    private static Stream<LogicalPlan> lowerJoins(LogicalPlan plan, boolean feedsJoin) {
        if (plan instanceof LocalLimit) {
            return Stream.empty();
        }
        boolean isJoin = plan instanceof Join;
        return Stream.concat(
                isJoin && feedsJoin ? Stream.of(plan) : Stream.empty(),
                Expressions.list(plan.children()).stream().flatMap(child -> lowerJoins(child, feedsJoin || isJoin)));
    }

    /** @param written whether the rows go through a Parquet write, and are read back by the stock session */
    Outcome ofOurs(String query, boolean written) {
        events.clear();
        planText = "";
        return attempt(() -> written ? write(ours.sql(query)) : collect(ours.sql(query)));
    }

    /** @param reading makes the query's rows some other way than by collecting it */
    Outcome ofOurs(String query, Function<Dataset<Row>, List<Row>> reading) {
        events.clear();
        planText = "";
        return attempt(() -> reading.apply(ours.sql(query)));
    }

    /** What a stream appends. Its query reads the table's rows as "events", with a watermark on the column "at". */
    Outcome ofStream(String table, String query, boolean withExtension) {
        SparkSession session = withExtension ? ours : stock;
        Dataset<Row> rows = session.table(table);
        session.readStream()
                .schema(rows.schema())
                .parquet(Path.of(URI.create(rows.inputFiles()[0])).getParent().toString())
                .withWatermark("at", "1 minute")
                .createOrReplaceTempView("events");
        String out = newPath().toString();
        return attempt(() -> assertDoesNotThrow(() -> {
            var stream = session.sql(query)
                    .writeStream()
                    .option("checkpointLocation", newPath().toString())
                    .start(out);
            try {
                stream.processAllAvailable();
            } finally {
                stream.stop();
            }
            return stock.read().parquet(out).collectAsList();
        }));
    }

    /** Of the last query that the extension ran to its end. */
    Set<Event> events() {
        return events;
    }

    /** The plan of the last query, unless it failed or was written. */
    String plan() {
        return planText;
    }

    private List<Row> collect(Dataset<Row> query) {
        List<Row> rows = query.collectAsList();
        SparkPlan plan = query.queryExecution().executedPlan();
        planText = plan.toString();
        note(Event.JOINED, Suites.total("rounds", plan) > 0);
        note(Event.HOT_KEY, Suites.total("keysHotInBoth", plan) > 0);
        note(Event.LATER_ROUND, Suites.total("rounds", plan) > 2);
        note(Event.SPILLED, Suites.total("spilledBytes", plan) > 0);
        note(Event.AGGREGATED, plan.toString().contains("EvenJoinAggregate "));
        note(Event.AFTER_SPARKS_SHUFFLE, plan.toString().contains("MapOutputs"));
        return rows;
    }

    private List<Row> write(Dataset<Row> query) {
        Path path = newPath();
        if (!ours.conf().get(Setting.RESUME.key(), "").equals("always") || !writeHalf(query, path)) {
            query.write().parquet(path.toString());
        }
        note(Event.COMMITTED, Files.exists(path.resolve("_manifest.json")));
        note(Event.JOINED, events.contains(Event.COMMITTED));
        return stock.read().parquet(path.toString()).collectAsList();
    }

    /** Leaves half of the write's work to the next run. Returns whether it has committed instead. */
    private static boolean writeHalf(Dataset<Row> query, Path path) {
        UnfinishedWrite write = new UnfinishedWrite(path);
        try {
            return write.obstructing(() -> {
                query.write().parquet(path.toString());
                return true;
            });
        } catch (EvenJoinException failure) {
            if (!(failure.getCause() instanceof FileAlreadyExistsException)) {
                throw failure;
            }
            write.keep(0.5);
            return false;
        }
    }

    private void note(Event event, boolean happened) {
        if (happened) {
            events.add(event);
        }
    }

    private Path newPath() {
        return folder.resolve(UUID.randomUUID().toString());
    }

    private static Outcome attempt(Supplier<List<Row>> query) {
        try {
            return Outcome.of(query.get());
        } catch (Exception | AssertionError failure) {
            return Outcome.of(failure);
        }
    }

    private static SparkSession.Builder builder() {
        return SparkSession.builder().config("spark.log.level", "OFF");
    }
}
