package io.evenjoin.harness.faults.schedule;

import static io.evenjoin.harness.faults.history.FaultKind.KILL;
import static io.evenjoin.harness.faults.schedule.PlannedFault.LASTING;

import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Frontend;
import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.Sink;
import io.evenjoin.harness.faults.history.SqlRequest;
import io.evenjoin.harness.faults.schedule.SqlEpisode.Crash;
import io.evenjoin.harness.faults.schedule.SqlEpisode.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The episodes of {@code faults sql}: a pure function of the seed, the machines and the choices. */
public final class SqlSchedule {
    private static final List<Sink> WITH_OLD_ROWS = List.copyOf(EnumSet.range(Sink.APPEND, Sink.UPDATE));
    private static final Duration CHURN_INTERVAL = Duration.ofSeconds(12);

    /**
     * What an episode is drawn from. A scenario ignores those that it cannot use.
     *
     * @param settings for every statement
     */
    public record Choices(
            List<SqlScenario> scenarios,
            List<Sides> sides,
            List<Sink> sinks,
            boolean computed,
            Map<String, String> settings) {}

    private final RandomChoices random;
    private final List<String> workers;
    private final Choices choices;
    private final List<SqlScenario> undrawn = new ArrayList<>();
    private int episodes;

    public SqlSchedule(Setup setup, Choices choices) {
        this.random = new RandomChoices(new Random(setup.seed()));
        this.workers = setup.workers();
        this.choices = choices;
    }

    /** The machine of the stock Spark that stands for a worker of evenjoin's cluster. */
    public static String stockMachine(String worker) {
        return "stock-" + worker;
    }

    public SqlEpisode next() {
        if (undrawn.isEmpty()) {
            undrawn.addAll(random.some(choices.scenarios().size(), choices.scenarios()));
        }
        SqlScenario scenario = undrawn.remove(0);
        Sql sql = sql(scenario);
        Map<String, String> settings = new TreeMap<>(choices.settings());
        settings.putAll(settings(scenario));
        if (sql.sink() == Sink.DELTA_MERGE) {
            settings.put(SqlRequest.JOINS_BEFORE_FAULT, random.oneIn(3) ? "0" : "1");
        }
        List<Run> runs = runs(scenario, point(sql.sink()));
        Optional<Crash> crash = scenario == SqlScenario.KILLED_DRIVER ? Optional.of(crash(sql)) : Optional.empty();
        return new SqlEpisode(episodes++, scenario, sql, settings, runs, crash);
    }

    /** A whole table is replaced by two renames. A write of Spark's own must find it put back. */
    private Crash crash(Sql sql) {
        if (sql.sink() == Sink.ICEBERG_APPEND) {
            // Creating the table takes two renames, as does each commit: of its metadata, and of the version's hint.
            return new Crash(random.between(3, 4), sql);
        }
        return sql.sink() == Sink.REPLACE_TABLE
                ? new Crash(2, random.oneIn(2) ? sql : sql.into(Sink.SPARKS_APPEND))
                : new Crash(random.between(2, 6), sql);
    }

    private Sql sql(SqlScenario scenario) {
        return switch (scenario) {
            case OVERWRITES -> new Sql(Sides.TABLES, "inner", Sql.Condition.NONE, Sink.OVERWRITES, false);
            case PARTITIONED_OVERWRITES ->
                new Sql(Sides.TABLES, "inner", Sql.Condition.NONE, Sink.PARTITIONED_OVERWRITES, false);
            case INSERT_OVERWRITES -> new Sql(Sides.TABLES, "inner", Sql.Condition.NONE, Sink.INSERT_OVERWRITES, false);
            case CHANGING_INPUT -> new Sql(Sides.TABLES, "full", Sql.Condition.NONE, Sink.WRITE, false);
            case SQL_COMMAND -> anySql(List.of(Sink.AGGREGATE, Sink.SLOW_EXPRESSION, Sink.SLOW_EXPRESSION));
            case KILLED_DRIVER ->
                anySql(withChosen(WITH_OLD_ROWS, EnumSet.of(Sink.ICEBERG_APPEND, Sink.S3_APPEND)::contains));
            default ->
                anySql(withChosen(
                        List.of(
                                Sink.AGGREGATE,
                                Sink.SLOW_EXPRESSION,
                                Sink.WRITE,
                                Sink.WRITE,
                                Sink.INSERT_OVERWRITE,
                                Sink.NEW_PARTITION,
                                Sink.DELTA_TABLE),
                        sink -> sink.isIceberg()
                                || sink == Sink.S3_APPEND
                                || sink == Sink.DELTA_MERGE
                                || WITH_OLD_ROWS.contains(sink)));
        };
    }

    private List<Sink> withChosen(List<Sink> sinks, Predicate<Sink> optional) {
        return Stream.concat(sinks.stream(), Stream.of(Sink.values()).filter(optional.and(choices.sinks()::contains)))
                .toList();
    }

    private Sql anySql(List<Sink> sinks) {
        Sink sink = preferably(choices.sinks(), sinks);
        if (sink == Sink.DELTA_MERGE) {
            return new Sql(Sides.TABLES, "full", Sql.Condition.WINDOW, sink, false);
        }
        List<Sides> sides = List.of(Sides.values()).stream()
                .filter(side -> side != Sides.NUMBERED || sink == Sink.WRITE)
                .toList();
        return new Sql(
                preferably(choices.sides(), sides),
                random.oneOf(List.of("inner", "left", "right", "full", "full")),
                random.oneIn(2)
                        ? Sql.Condition.NONE
                        : random.oneOf(List.of(Sql.Condition.WINDOW, Sql.Condition.MODULO)),
                sink,
                choices.computed());
    }

    private <T> T preferably(List<T> chosen, List<T> possible) {
        List<T> both = possible.stream().filter(chosen::contains).toList();
        return random.oneOf(both.isEmpty() ? possible : both);
    }

    private Map<String, String> settings(SqlScenario scenario) {
        return switch (scenario) {
            case DECOMMISSIONING ->
                Map.of(
                        "spark.decommission.enabled",
                        "true",
                        "spark.storage.decommission.enabled",
                        "" + random.oneIn(2));
            case DYNAMIC_ALLOCATION ->
                Map.of(
                        "spark.dynamicAllocation.enabled",
                        "true",
                        "spark.dynamicAllocation.executorIdleTimeout",
                        "3s",
                        "spark.dynamicAllocation.shuffleTracking.timeout",
                        "3s");
            case EXCLUSION -> Map.of("spark.excludeOnFailure.enabled", "true");
            case FEWER_THAN_ASKED ->
                Map.of(
                        "spark.dynamicAllocation.enabled",
                        "true",
                        "spark.dynamicAllocation.maxExecutors",
                        "" + 4 * workers.size());
            case BESIDE_A_LONG_JOB -> Map.of(SqlRequest.HELD_EXECUTORS, "" + majority());
            case MOST_LEAVE -> Map.of("spark.decommission.enabled", "true", "spark.evenjoin.minWorkers", "majority");
            case CHURN -> Map.of(SqlRequest.MOST_CORES, "" + (workers.size() - 1), "spark.executor.cores", "1");
            default -> Map.of();
        };
    }

    /** The command line's first run is calm, since its time under faults is promised against that. */
    private List<Run> runs(SqlScenario scenario, InjectionPoint point) {
        int minority = (workers.size() - 1) / 2;
        return switch (scenario) {
            case SQL_COMMAND -> {
                PlannedFault outage = outage(random.between(1, minority), point);
                yield List.of(
                        new Run(Frontend.SQL_COMMAND, List.of()),
                        new Run(Frontend.SQL_COMMAND, List.of(outage)),
                        onStock(Frontend.CONTROL, List.of(outage)));
            }
            case LOST_EXECUTORS -> withControl(outage(random.between(1, minority), point));
            case ALL_EXECUTORS ->
                withControl(plan(KILL, workers.size(), point, Duration.ofSeconds(random.between(1, 10))));
            case SHRINKING -> withControl(plan(KILL, workers.size() - 1, point, LASTING));
            case DECOMMISSIONING ->
                withControl(plan(FaultKind.DECOMMISSION, random.between(1, workers.size() - 1), point, LASTING));
            case DYNAMIC_ALLOCATION, FEWER_THAN_ASKED, BESIDE_A_LONG_JOB -> withControl(List.of());
            case MOST_LEAVE -> withControl(plan(FaultKind.DECOMMISSION, majority(), InjectionPoint.ROUTE, LASTING));
            case CHURN ->
                withControl(workers.stream()
                        .map(worker -> new PlannedFault(
                                KILL,
                                List.of(worker),
                                InjectionPoint.ROUTE,
                                CHURN_INTERVAL.multipliedBy(workers.indexOf(worker)),
                                Duration.ofSeconds(1)))
                        .toList());
            case EXCLUSION ->
                withControl(new PlannedFault(
                        FaultKind.FILL_DISK,
                        random.some(1, workers),
                        random.oneOf(List.of(InjectionPoint.PROFILE, InjectionPoint.ROUTE)),
                        Duration.ZERO,
                        LASTING));
            case OVERWRITES, PARTITIONED_OVERWRITES, INSERT_OVERWRITES, KILLED_DRIVER ->
                List.of(new Run(Frontend.SPARK_WITH_JAR, List.of()));
            case CHANGING_INPUT ->
                List.of(new Run(
                        random.oneIn(2) ? Frontend.JOIN_COMMAND : Frontend.SPARK_WITH_JAR, List.of(changeOfInput())));
        };
    }

    /** A stock Spark waits minutes for a silent machine, so a freeze or a partition is brief. Only a kill may last. */
    private PlannedFault outage(int machines, InjectionPoint point) {
        return random.oneIn(4)
                ? plan(
                        random.oneOf(List.of(FaultKind.FREEZE, FaultKind.PARTITION)),
                        machines,
                        point,
                        Duration.ofSeconds(random.between(5, 30)))
                : plan(KILL, machines, point, random.oneIn(4) ? Duration.ofSeconds(random.between(1, 10)) : LASTING);
    }

    /** Faults come mostly while the result is made, when there is most to lose. */
    private InjectionPoint point(Sink sink) {
        InjectionPoint last = random.oneOf(
                List.of(sink.ourWrite() ? InjectionPoint.JOIN : InjectionPoint.CONSUME, InjectionPoint.HALFWAY));
        return random.oneIn(3)
                ? random.oneOf(List.of(InjectionPoint.PROFILE, InjectionPoint.ROUTE, InjectionPoint.JOIN))
                : last;
    }

    private PlannedFault plan(FaultKind kind, int machines, InjectionPoint point, Duration hold) {
        Duration delay = Duration.ofMillis(point == InjectionPoint.HALFWAY ? 0 : random.between(0, 1500));
        return new PlannedFault(kind, random.some(machines, workers), point, delay, hold);
    }

    private int majority() {
        return workers.size() / 2 + 1;
    }

    private PlannedFault changeOfInput() {
        return new PlannedFault(
                random.oneIn(3) ? FaultKind.SHORTEN_INPUT : FaultKind.REPLACE_INPUT,
                List.of(),
                random.oneIn(4)
                        ? random.oneOf(List.of(InjectionPoint.PROFILE, InjectionPoint.JOIN))
                        : InjectionPoint.ROUTE,
                Duration.ofMillis(random.between(0, 1000)),
                Duration.ZERO);
    }

    private static List<Run> withControl(PlannedFault planned) {
        return withControl(List.of(planned));
    }

    private static List<Run> withControl(List<PlannedFault> planned) {
        return List.of(onStock(Frontend.SPARK_WITH_JAR, planned), onStock(Frontend.CONTROL, planned));
    }

    private static Run onStock(Frontend frontend, List<PlannedFault> faults) {
        return new Run(frontend, faults.stream().map(SqlSchedule::onStock).toList());
    }

    private static PlannedFault onStock(PlannedFault planned) {
        List<String> stockMachines =
                planned.machines().stream().map(SqlSchedule::stockMachine).toList();
        return new PlannedFault(planned.kind(), stockMachines, planned.point(), planned.delay(), planned.hold());
    }
}
