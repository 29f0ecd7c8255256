package io.evenjoin.spark.stage;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.placement.HangWait;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.HungTasks;
import io.evenjoin.spark.shim.RunningQuery;
import io.evenjoin.spark.shim.RunningStage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Keeps the stages of one query going. There is one test of progress, which is for how long an attempt has moved no row.
 *
 * <pre>
 *   an attempt, for the HangWait              another machine runs the task too, and the first result counts
 *   an attempt, while an executor is silent   {@link BlockedFetches} starts it again, without that executor's blocks
 *   all of a stage's, for the deadline        the query fails
 * </pre>
 */
final class WatchedQuery {
    private static final String EXECUTION = "spark.sql.execution.id";
    private static final String ROOT_EXECUTION = "spark.sql.execution.root.id";

    private final SparkContext spark;
    private final Function<TaskInfo, Duration> motionless;
    private final HangWait wait;
    private final boolean takesJoins;
    private final boolean repeats;
    private final HungTasks hung;
    private final BlockedFetches fetches;
    private final Map<String, Optional<RunningQuery>> executions = new HashMap<>();

    WatchedQuery(SparkContext spark, RunningStage first, Function<TaskInfo, Duration> motionless) {
        this.spark = spark;
        this.motionless = motionless;
        SQLConf conf = settingsOf(spark, first);
        wait = PatienceSettings.hangWait(conf);
        takesJoins = !Setting.MODE.text(conf).equalsIgnoreCase("never");
        repeats = HangWatch.repeats(conf) && !spark.isLocal();
        hung = new HungTasks(spark, motionless);
        fetches = new BlockedFetches(spark, Setting.SILENCE_SECONDS.seconds(conf), motionless);
    }

    /** It stays the same through all attempts of a write. */
    static Optional<String> idOf(RunningStage stage) {
        return Stream.of(JobMonitor.JOB_PROPERTY, ROOT_EXECUTION, EXECUTION)
                .map(stage.properties()::getProperty)
                .filter(Objects::nonNull)
                .findFirst();
    }

    /** Whether this thread runs a query that is known to have no effects. */
    static boolean isPure(SparkContext spark) {
        return RunningQuery.of(spark.getLocalProperty(EXECUTION))
                .filter(RunningQuery::isPure)
                .isPresent();
    }

    void look(List<RunningStage> running) {
        List<WatchedStage> stages = running.stream()
                .map(stage -> new WatchedStage(
                        stage, executions.computeIfAbsent(stage.properties().getProperty(EXECUTION), RunningQuery::of)))
                .filter(stage -> stage.isWatched(takesJoins))
                .toList();
        if (stages.stream().noneMatch(each -> each.stage().isAwaited())) {
            return;
        }
        fetches.end(stages);
        if (repeats) {
            repeatHungTasks(stages);
        }
        stages.stream().map(WatchedStage::stage).filter(RunningStage::isAwaited).forEach(this::requireProgress);
    }

    /** Spark hands a session's settings to its jobs as local properties. */
    private static SQLConf settingsOf(SparkContext spark, RunningStage stage) {
        SQLConf conf = new SQLConf();
        for (Setting setting :
                List.of(Setting.MODE, Setting.HANG_SECONDS, Setting.SILENCE_SECONDS, Setting.SPECULATION)) {
            String ofApplication = spark.getConf().get(setting.key(), setting.defaultValue());
            conf.setConfString(setting.key(), stage.properties().getProperty(setting.key(), ofApplication));
        }
        return conf;
    }

    private void repeatHungTasks(List<WatchedStage> stages) {
        Map<Integer, HangWait> waits = new HashMap<>();
        for (WatchedStage each : stages) {
            if (!each.hasOwnLoop() && each.toleratesCopies()) {
                (each.isPure() ? Optional.of(wait) : HangWatch.waitWithEffects(spark, wait))
                        .ifPresent(time -> waits.put(each.stage().id(), time));
            }
        }
        hung.repeat(
                stage -> Optional.ofNullable(waits.get(stage.id())),
                hosts -> hosts.isEmpty() || HangWatch.areFew(hosts, LiveWorkers.find(spark)));
    }

    /** Some of Spark's operators can work for long without a row to show for it, hence the doubt. */
    private void requireProgress(RunningStage stage) {
        List<TaskInfo> attempts = stage.attempts();
        attempts.stream()
                .map(motionless)
                .min(Duration::compareTo)
                .filter(least -> least.compareTo(wait.inDoubt().deadline()) > 0)
                .ifPresent(least -> stage.fail(HangWatch.hung(
                        String.valueOf(stage.id()),
                        least,
                        attempts.stream().map(TaskInfo::host).collect(toSet()))));
    }
}
