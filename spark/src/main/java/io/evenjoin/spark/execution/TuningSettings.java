package io.evenjoin.spark.execution;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.MapStage;
import java.util.Locale;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/** Works out the {@link Tuning} of a join from the settings and the cluster. */
public final class TuningSettings {
    /** The same values as in Spark's memory manager. */
    private static final long RESERVED_BYTES = 300L << 20;

    private static final double DEFAULT_MEMORY_FRACTION = 0.6;

    /** The upper limit of the settings that decide the size of an array. */
    private static final int MAX_ALLOCATED_FOR = 1 << 20;

    private TuningSettings() {}

    public static Tuning of(SparkContext spark, SQLConf conf, ClusterSize cluster, boolean fixedOrder) {
        int cores = cluster.cores();
        int workers = cluster.workers();
        long heapBytes = ExecutorState.heapBytes(spark);
        double poolBytes = (heapBytes - RESERVED_BYTES)
                * spark.getConf().getDouble("spark.memory.fraction", DEFAULT_MEMORY_FRACTION);
        long coreShareBytes = (long) (poolBytes / Math.max(1, cores / Math.max(1, workers)));
        int plannedCores =
                Setting.CORES.number(conf) == 0 ? cores : (int) within(1, MAX_ALLOCATED_FOR, Setting.CORES, conf);
        Tuning tuning = new Tuning(
                plannedCores,
                Setting.TASK_MEMORY_BYTES.number(conf) == 0
                        ? coreShareBytes
                        : within(1024, Long.MAX_VALUE, Setting.TASK_MEMORY_BYTES, conf),
                (int) within(1, MAX_ALLOCATED_FOR, Setting.BATCH_ROWS, conf),
                (int) within(1, Integer.MAX_VALUE, Setting.MIN_TASK_ROWS, conf),
                (int) within(2, MAX_ALLOCATED_FOR, Setting.MAX_FAN_OUT, conf),
                (int) within(1, Integer.MAX_VALUE, Setting.SAMPLE_STRIDE, conf),
                Setting.MAX_BUCKETS.number(conf) == 0
                        ? Tuning.usualMaxBuckets(plannedCores)
                        : (int) within(1, MAX_ALLOCATED_FOR, Setting.MAX_BUCKETS, conf),
                fixedOrder,
                workers == 0 || MapStage.isShuffleRemote() ? plannedCores : workers,
                Setting.MAX_TASK_ROWS.number(conf) == 0
                        ? Long.MAX_VALUE
                        : within(1, Long.MAX_VALUE, Setting.MAX_TASK_ROWS, conf));
        HostShuffle.Mode mode = HostShuffle.Mode.valueOf(
                Setting.HOST_SHUFFLE.choice(conf, "off", "auto", "always").toUpperCase(Locale.ROOT));
        if (MapStage.isShuffleRemote()) {
            return tuning;
        }
        int hosts = cluster.hosts() == 0 ? plannedCores : cluster.hosts();
        return tuning.with(
                Setting.MAX_BUCKETS.number(conf) == 0
                        ? HostShuffle.of(mode, hosts, plannedCores)
                        : new HostShuffle(mode, hosts, tuning.maxBuckets()));
    }

    private static long within(long least, long most, Setting setting, SQLConf conf) {
        long value = setting.number(conf);
        if (value < least || value > most) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    setting.key() + " is " + value + ".",
                    "Give it a value from " + least + " to " + most + ".");
        }
        return value;
    }
}
