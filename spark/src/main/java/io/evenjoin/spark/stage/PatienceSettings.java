package io.evenjoin.spark.stage;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.placement.HangWait;
import io.evenjoin.core.placement.Patience;
import io.evenjoin.core.placement.Patience.UnevenLoad;
import io.evenjoin.spark.settings.Setting;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/** Reads a join's {@link Patience} from the settings. */
final class PatienceSettings {
    private static final String AUTO = "auto";
    private static final Map<String, UnevenLoad> UNEVEN_LOAD =
            Map.of(AUTO, UnevenLoad.BY_TIME, "true", UnevenLoad.ACCEPTED, "false", UnevenLoad.REFUSED);

    private static final Duration HELD_WAIT = Duration.ofMinutes(1);

    /** The wait for executors that dynamic allocation has asked for without a limit. The cluster may have no more. */
    private static final Duration UNLIMITED_REQUEST_WAIT = Duration.ofSeconds(10);

    /**
     * The load of a small job, in tasks of the least size. By default that is just under twice the least average for which
     * the bound is promised, so a worker that has it all does not break the promise.
     */
    private static final Volume SMALL_JOB = new Volume(48, 48 * 128);

    private PatienceSettings() {}

    static Patience of(SparkContext spark, SQLConf conf) {
        Duration forHeld = namesWait(conf) ? Setting.PLACEMENT_WAIT_SECONDS.seconds(conf) : HELD_WAIT;
        Duration forMissing = Collections.min(List.of(forHeld, Setting.TIMEOUT_SECONDS.seconds(conf)));
        Volume smallJob = SMALL_JOB.times((double) Setting.MIN_TASK_ROWS.number(conf));
        Patience patience = new Patience(
                unevenLoad(conf), awaitsHeld(conf), forHeld, forMissing, forMissing.dividedBy(2), smallJob);
        return ExpectedWorkers.areOnlyWanted(spark) ? patience.forMissingAtMost(UNLIMITED_REQUEST_WAIT) : patience;
    }

    static HangWait hangWait(SQLConf conf) {
        long seconds = Setting.HANG_SECONDS.number(conf);
        if (seconds < 1) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    Setting.HANG_SECONDS.key() + " is " + seconds + ".",
                    "Give it a number of at least 1.");
        }
        return new HangWait(Duration.ofSeconds(Math.min(seconds, Integer.MAX_VALUE)));
    }

    static boolean awaitsHeld(SQLConf conf) {
        return namesWait(conf) || unevenLoad(conf) == UnevenLoad.REFUSED;
    }

    private static boolean namesWait(SQLConf conf) {
        return !Setting.PLACEMENT_WAIT_SECONDS.text(conf).equalsIgnoreCase(AUTO);
    }

    private static UnevenLoad unevenLoad(SQLConf conf) {
        return UNEVEN_LOAD.get(Setting.ACCEPT_UNEVEN_LOAD.choice(conf, AUTO, "true", "false"));
    }
}
