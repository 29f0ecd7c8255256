package io.evenjoin.spark.run;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.Setting;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/** Works out the sizes of a join from the settings and the cluster. */
final class Tunings {
    /** As Spark's memory manager has them. */
    private static final long RESERVED_BYTES = 300L << 20;

    private static final double DEFAULT_MEMORY_FRACTION = 0.6;

    private Tunings() {}

    static Tuning of(SparkContext spark, SQLConf conf, int workers) {
        int cores = spark.defaultParallelism();
        long heapBytes = spark.isLocal() ? Runtime.getRuntime().maxMemory() : (long) spark.executorMemory() << 20;
        double poolBytes =
                (heapBytes - RESERVED_BYTES) * spark.conf().getDouble("spark.memory.fraction", DEFAULT_MEMORY_FRACTION);
        long coreShareBytes = (long) (poolBytes / Math.max(1, cores / Math.max(1, workers)));
        return new Tuning(
                Setting.CORES.number(conf) == 0 ? cores : atLeast(1, Setting.CORES, conf),
                Setting.TASK_MEMORY_BYTES.number(conf) == 0
                        ? coreShareBytes
                        : atLeast(1, Setting.TASK_MEMORY_BYTES, conf),
                atLeast(1, Setting.BATCH_ROWS, conf),
                atLeast(1, Setting.MIN_TASK_ROWS, conf),
                atLeast(2, Setting.MAX_FAN_OUT, conf),
                atLeast(1, Setting.SAMPLE_STRIDE, conf));
    }

    private static int atLeast(int least, Setting setting, SQLConf conf) {
        long value = setting.number(conf);
        if (value < least || value > Integer.MAX_VALUE) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    setting.key() + " is " + value + ".",
                    "Give it a value from " + least + " to " + Integer.MAX_VALUE + ".");
        }
        return (int) value;
    }
}
