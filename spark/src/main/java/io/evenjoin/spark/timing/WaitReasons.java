package io.evenjoin.spark.timing;

import static io.evenjoin.core.report.Activity.DRIVER;
import static io.evenjoin.core.report.Activity.INPUT;
import static io.evenjoin.core.report.Activity.NAME_NODE;
import static io.evenjoin.core.report.Activity.NO_TASK;
import static io.evenjoin.core.report.Activity.RESULT;
import static io.evenjoin.core.report.Activity.SHUFFLE;
import static java.util.Map.entry;

import io.evenjoin.core.report.Activity;
import java.lang.management.ThreadInfo;
import java.util.List;
import java.util.Map;

/** Says what a sleeping task waits for. The innermost frame of its stack that is known decides. */
final class WaitReasons {
    /** By how the name of the frame's class begins. */
    static final List<Map.Entry<String, Activity>> REASONS = List.of(
            entry("org.apache.spark.storage.ShuffleBlockFetcherIterator", SHUFFLE),
            entry("org.apache.spark.shuffle.", SHUFFLE),
            entry("io.evenjoin.spark.shuffle.", SHUFFLE),
            entry("io.evenjoin.resilience.shim.HedgedShuffleReader", SHUFFLE),
            entry("org.apache.spark.MapOutputTracker", DRIVER),
            entry("org.apache.spark.broadcast.", DRIVER),
            entry("org.apache.spark.rpc.", DRIVER),
            entry("io.evenjoin.spark.shim.DriverCalls", DRIVER),
            entry("io.evenjoin.spark.stage.ClaimedUnits", NO_TASK),
            entry("org.apache.hadoop.ipc.", NAME_NODE),
            entry("org.apache.hadoop.io.retry.", NAME_NODE),
            entry("org.apache.hadoop.hdfs.DFSInputStream", INPUT),
            entry("org.apache.hadoop.hdfs.client.impl.", INPUT),
            entry("io.evenjoin.storage.scan.", INPUT),
            entry("org.apache.hadoop.hdfs.DFSOutputStream", RESULT),
            entry("org.apache.hadoop.hdfs.DataStreamer", RESULT),
            entry("io.evenjoin.storage.parquet.", RESULT));

    private WaitReasons() {}

    static Activity of(ThreadInfo thread) {
        // It has woken since, or the collector had stopped it.
        if (thread.getThreadState() == Thread.State.RUNNABLE && !thread.isInNative()) {
            return Activity.COMPUTING;
        }
        for (StackTraceElement frame : thread.getStackTrace()) {
            for (Map.Entry<String, Activity> reason : REASONS) {
                if (frame.getClassName().startsWith(reason.getKey())) {
                    return reason.getValue();
                }
            }
        }
        return Activity.OTHER;
    }
}
