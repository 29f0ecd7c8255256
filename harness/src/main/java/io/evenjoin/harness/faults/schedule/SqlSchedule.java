package io.evenjoin.harness.faults.schedule;

import static io.evenjoin.harness.faults.history.FaultKind.KILL;
import static io.evenjoin.harness.faults.schedule.Strike.LASTING;

import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Frontend;
import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.Sink;
import io.evenjoin.harness.faults.schedule.SqlEpisode.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The episodes of {@code faults sql}: a pure function of the seed, the machines and the choices. */
public final class SqlSchedule {
    /** What an episode is drawn from. A scenario ignores those that it cannot use. */
    public record Choices(List<SqlScenario> scenarios, List<Sides> sides, List<Sink> sinks) {}

    private final Dice dice;
    private final List<String> workers;
    private final Choices choices;
    private final List<SqlScenario> undrawn = new ArrayList<>();
    private int episodes;

    public SqlSchedule(Setup setup, Choices choices) {
        this.dice = new Dice(new Random(setup.seed()));
        this.workers = setup.workers();
        this.choices = choices;
    }

    /** The machine of the stock Spark that stands for a worker of evenjoin's cluster. */
    public static String stockTwin(String worker) {
        return "stock-" + worker;
    }

    public SqlEpisode next() {
        if (undrawn.isEmpty()) {
            undrawn.addAll(dice.some(choices.scenarios().size(), choices.scenarios()));
        }
        SqlScenario scenario = undrawn.remove(0);
        Sql sql = sql(scenario);
        return new SqlEpisode(episodes++, scenario, sql, settings(scenario), runs(scenario, moment(sql.sink())));
    }

    private Sql sql(SqlScenario scenario) {
        return switch (scenario) {
            case OVERWRITES -> new Sql(Sides.TABLES, "inner", Sql.Condition.NONE, Sink.OVERWRITES);
            case PARTITIONED_OVERWRITES ->
                new Sql(Sides.TABLES, "inner", Sql.Condition.NONE, Sink.PARTITIONED_OVERWRITES);
            case CHANGING_INPUT -> new Sql(Sides.TABLES, "full", Sql.Condition.NONE, Sink.WRITE);
            case SQL_COMMAND -> anySql(List.of(Sink.AGGREGATE, Sink.SLOW_EXPRESSION, Sink.SLOW_EXPRESSION));
            default ->
                anySql(List.of(Sink.AGGREGATE, Sink.SLOW_EXPRESSION, Sink.WRITE, Sink.WRITE, Sink.INSERT_OVERWRITE));
        };
    }

    private Sql anySql(List<Sink> sinks) {
        Sink sink = preferably(choices.sinks(), sinks);
        List<Sides> sides = List.of(Sides.values()).stream()
                .filter(side -> side != Sides.NUMBERED || sink == Sink.WRITE)
                .toList();
        return new Sql(
                preferably(choices.sides(), sides),
                dice.oneOf(List.of("inner", "left", "right", "full", "full")),
                dice.oneIn(2) ? Sql.Condition.NONE : dice.oneOf(List.of(Sql.Condition.WINDOW, Sql.Condition.MODULO)),
                sink);
    }

    private <T> T preferably(List<T> chosen, List<T> possible) {
        List<T> both = possible.stream().filter(chosen::contains).toList();
        return dice.oneOf(both.isEmpty() ? possible : both);
    }

    private Map<String, String> settings(SqlScenario scenario) {
        return switch (scenario) {
            case DECOMMISSIONING ->
                Map.of("spark.decommission.enabled", "true", "spark.storage.decommission.enabled", "" + dice.oneIn(2));
            case DYNAMIC_ALLOCATION ->
                Map.of(
                        "spark.dynamicAllocation.enabled",
                        "true",
                        "spark.dynamicAllocation.executorIdleTimeout",
                        "3s",
                        "spark.dynamicAllocation.shuffleTracking.timeout",
                        "3s");
            case EXCLUSION -> Map.of("spark.excludeOnFailure.enabled", "true");
            default -> Map.of();
        };
    }

    /** The command line's first run is calm, since its time under faults is promised against that. */
    private List<Run> runs(SqlScenario scenario, Moment moment) {
        int minority = (workers.size() - 1) / 2;
        return switch (scenario) {
            case SQL_COMMAND -> {
                Strike outage = outage(dice.between(1, minority), moment);
                yield List.of(
                        new Run(Frontend.SQL_COMMAND, List.of()),
                        new Run(Frontend.SQL_COMMAND, List.of(outage)),
                        onStock(Frontend.CONTROL, outage));
            }
            case LOST_EXECUTORS -> withControl(outage(dice.between(1, minority), moment));
            case ALL_EXECUTORS ->
                withControl(strike(KILL, workers.size(), moment, Duration.ofSeconds(dice.between(1, 10))));
            case DYNAMIC_ALLOCATION ->
                List.of(new Run(Frontend.SPARK_WITH_JAR, List.of()), new Run(Frontend.CONTROL, List.of()));
            case SHRINKING -> withControl(strike(KILL, workers.size() - 1, moment, LASTING));
            case DECOMMISSIONING ->
                withControl(strike(FaultKind.DECOMMISSION, dice.between(1, workers.size() - 1), moment, LASTING));
            case EXCLUSION ->
                withControl(new Strike(
                        FaultKind.FILL_DISK,
                        dice.some(1, workers),
                        dice.oneOf(List.of(Moment.PROFILE, Moment.ROUTE)),
                        Duration.ZERO,
                        LASTING));
            case OVERWRITES, PARTITIONED_OVERWRITES -> List.of(new Run(Frontend.SPARK_WITH_JAR, List.of()));
            case CHANGING_INPUT ->
                List.of(new Run(
                        dice.oneIn(2) ? Frontend.JOIN_COMMAND : Frontend.SPARK_WITH_JAR, List.of(changeOfInput())));
        };
    }

    /** A stock Spark waits minutes for a silent machine, so only a kill lasts. */
    private Strike outage(int machines, Moment moment) {
        return dice.oneIn(4)
                ? strike(
                        dice.oneOf(List.of(FaultKind.FREEZE, FaultKind.PARTITION)),
                        machines,
                        moment,
                        Duration.ofSeconds(dice.between(5, 30)))
                : strike(KILL, machines, moment, dice.oneIn(4) ? Duration.ofSeconds(dice.between(1, 10)) : LASTING);
    }

    /** Mostly while the result is made, when there is most to lose. */
    private Moment moment(Sink sink) {
        Moment last = dice.oneOf(List.of(sink.ourWrite() ? Moment.JOIN : Moment.CONSUME, Moment.HALFWAY));
        return dice.oneIn(3) ? dice.oneOf(List.of(Moment.PROFILE, Moment.ROUTE, Moment.JOIN)) : last;
    }

    private Strike strike(FaultKind kind, int machines, Moment moment, Duration hold) {
        Duration delay = Duration.ofMillis(moment == Moment.HALFWAY ? 0 : dice.between(0, 1500));
        return new Strike(kind, dice.some(machines, workers), moment, delay, hold);
    }

    private Strike changeOfInput() {
        return new Strike(
                dice.oneIn(3) ? FaultKind.SHORTEN_INPUT : FaultKind.REPLACE_INPUT,
                List.of(),
                dice.oneIn(4) ? dice.oneOf(List.of(Moment.PROFILE, Moment.JOIN)) : Moment.ROUTE,
                Duration.ofMillis(dice.between(0, 1000)),
                Duration.ZERO);
    }

    private static List<Run> withControl(Strike strike) {
        return List.of(onStock(Frontend.SPARK_WITH_JAR, strike), onStock(Frontend.CONTROL, strike));
    }

    private static Run onStock(Frontend frontend, Strike strike) {
        List<String> twins =
                strike.machines().stream().map(SqlSchedule::stockTwin).toList();
        return new Run(
                frontend, List.of(new Strike(strike.kind(), twins, strike.moment(), strike.delay(), strike.hold())));
    }
}
