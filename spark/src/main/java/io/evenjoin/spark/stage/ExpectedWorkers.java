package io.evenjoin.spark.stage;

import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.shim.ExecutorState;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;

/**
 * How many executors an application should have: those that it has asked for, or has had at once. After one join has
 * waited for them in vain, the others expect only as many as have come.
 */
public final class ExpectedWorkers {
    private static final Map<SparkContext, ExpectedWorkers> BY_APPLICATION = new WeakHashMap<>();

    private int most;
    private boolean wereRefused;

    private ExpectedWorkers() {}

    /** Returns the most executors that the application may get, which is unlimited if dynamic allocation has no limit. */
    public static int of(SparkContext spark) {
        ExpectedWorkers known = known(spark);
        synchronized (known) {
            return known.wereRefused ? known.most : Math.max(known.most, requested(spark));
        }
    }

    /** Whether nothing says that there are more executors to be had. */
    static boolean areOnlyWanted(SparkContext spark) {
        return requested(spark) == Integer.MAX_VALUE;
    }

    static void note(SparkContext spark, int live) {
        ExpectedWorkers known = known(spark);
        synchronized (known) {
            known.most = Math.max(known.most, live);
        }
    }

    static void giveUp(SparkContext spark, int live) {
        ExpectedWorkers known = known(spark);
        synchronized (known) {
            known.most = live;
            known.wereRefused = true;
        }
    }

    private static synchronized ExpectedWorkers known(SparkContext spark) {
        return BY_APPLICATION.computeIfAbsent(spark, any -> new ExpectedWorkers());
    }

    /** How many executors the application has asked for, or 0 if its settings do not say. */
    public static int requested(SparkContext spark) {
        SparkConf conf = spark.getConf();
        if (ExecutorState.isDynamic(spark)) {
            return conf.getInt("spark.dynamicAllocation.maxExecutors", Integer.MAX_VALUE);
        }
        int byCores = conf.getInt("spark.cores.max", 0) / conf.getInt("spark.executor.cores", Integer.MAX_VALUE);
        return Math.max(Quorum.mostWorkers(spark), conf.getInt("spark.executor.instances", byCores));
    }
}
