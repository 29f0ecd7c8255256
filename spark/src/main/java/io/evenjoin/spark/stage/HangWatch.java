package io.evenjoin.spark.stage;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.placement.HangWait;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.HungTasks;
import io.evenjoin.spark.shim.RunningStage;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.sql.internal.SQLConf;

/** Has the hung tasks of some jobs run on other machines, as far as the settings allow, and says when nobody can go on. */
final class HangWatch {
    private final SparkContext spark;
    private final String property;
    private final HungTasks tasks;
    private final HangWait wait;
    private final Optional<HangWait> waitForSparksOperators;
    private final boolean repeats;
    private final BooleanSupplier runsSparksOperators;

    /** What the result tasks of a job do. */
    enum Results {
        /** They read the input, as its map tasks do. */
        SCAN,
        /** They only join and write. */
        JOIN,
        /** They claim units, which their stage repeats by itself. */
        CLAIM
    }

    /** @param property the local property that marks the jobs */
    HangWatch(SparkContext spark, SQLConf conf, HangWait wait, String property, BooleanSupplier runsSparksOperators) {
        this.runsSparksOperators = runsSparksOperators;
        this.spark = spark;
        this.property = property;
        tasks = new HungTasks(spark, HungTasks::age);
        this.wait = wait;
        waitForSparksOperators = WatchedQuery.isPure(spark) ? Optional.of(wait) : waitWithEffects(spark, wait);
        repeats = repeats(conf);
    }

    static boolean repeats(SQLConf conf) {
        return Boolean.parseBoolean(Setting.SPECULATION.choice(conf, "true", "false"));
    }

    HangWait leastWait() {
        return wait;
    }

    /** To be called several times a second. Returns the executors of the machines on which tasks hang. */
    Set<Worker> repeat(Results results, Collection<Worker> up) {
        if (!repeats) {
            return Set.of();
        }
        Optional<HangWait> ofScans = waitForScans();
        Optional<HangWait> ofResults = switch (results) {
            case SCAN -> ofScans;
            case JOIN -> Optional.of(wait);
            case CLAIM -> Optional.empty();
        };
        Function<RunningStage, Optional<HangWait>> waits =
                stage -> (stage.writesShuffle() ? ofScans : ofResults).filter(any -> isOwn(stage));
        return on(tasks.repeat(waits, hosts -> areFew(hosts, up)), up);
    }

    /** The hosts that have run one attempt for longer than this, even one that has been cancelled. */
    Set<String> hostsRunningFor(Duration time) {
        return RunningStage.all(spark).stream()
                .filter(this::isOwn)
                .flatMap(stage -> stage.attempts().stream())
                .filter(attempt -> HungTasks.age(attempt).compareTo(time) > 0)
                .map(TaskInfo::host)
                .collect(toSet());
    }

    /** Throws if a stage that has not moved for so long is past the deadline, and hangs on too many executors. */
    void requireProgress(String stage, Duration motionless, Collection<Worker> up) {
        Duration deadline = (runsSparksOperators.getAsBoolean() ? wait.inDoubt() : wait).deadline();
        if (motionless.compareTo(deadline) <= 0) {
            return;
        }
        Set<String> hosts = hostsRunningFor(deadline);
        if (!hosts.isEmpty() && 2 * on(hosts, up).size() >= up.size()) {
            throw hung("'" + stage + "'", motionless, hosts);
        }
    }

    static EvenJoinException hung(String stage, Duration motionless, Set<String> hosts) {
        return new EvenJoinException(
                ErrorCode.TASKS_HUNG,
                "Stage %s has not read or written a row for %d s. Its tasks hang on %s."
                        .formatted(stage, motionless.toSeconds(), String.join(", ", new TreeSet<>(hosts))),
                "Check the disks and mounts of those machines. If the work is only slow, raise %s."
                        .formatted(Setting.HANG_SECONDS.key()));
    }

    private boolean isOwn(RunningStage stage) {
        return stage.properties().getProperty(property) != null;
    }

    private Optional<HangWait> waitForScans() {
        return runsSparksOperators.getAsBoolean() ? waitForSparksOperators : Optional.of(wait);
    }

    /** For tasks that run a user's code, or query another system. */
    static Optional<HangWait> waitWithEffects(SparkContext spark, HangWait wait) {
        SparkConf application = spark.getConf();
        if (application.getBoolean("spark.speculation", false)) {
            return Optional.of(wait);
        }
        return application.contains("spark.speculation") ? Optional.empty() : Optional.of(wait.inDoubt());
    }

    static boolean areFew(Set<String> hosts, Collection<Worker> up) {
        return HangWait.areFew(on(hosts, up).size(), up.size());
    }

    private static Set<Worker> on(Set<String> hosts, Collection<Worker> up) {
        return up.stream().filter(each -> hosts.contains(each.host())).collect(toSet());
    }
}
