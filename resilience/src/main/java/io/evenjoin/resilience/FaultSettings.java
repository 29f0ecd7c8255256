package io.evenjoin.resilience;

import static java.util.Map.entry;

import io.evenjoin.resilience.hdfs.ResilientFileSystem;
import java.util.Map;
import org.apache.spark.SparkConf;

/**
 * The Spark settings with which a job outlives failing machines in good time. They must be set before Spark starts; the
 * command line does so on any cluster. With the defaults, one frozen worker holds a job up for ten minutes.
 */
public final class FaultSettings {
    private static final String NETWORK_TIMEOUT = "spark.network.timeout";
    private static final String SILENCE = "30s";

    /** These are the application's to choose, since Spark reads them before it loads a plugin. */
    public static final Map<String, String> OF_CLUSTER = Map.ofEntries(
            entry("spark.plugins", ResiliencePlugin.class.getName()),
            // The failure detector acts first. These only clean up after it, and so can be generous.
            entry("spark.executor.heartbeatInterval", "5s"),
            entry(NETWORK_TIMEOUT, SILENCE),
            entry("spark.network.timeoutInterval", "5s"));

    /** The plugin sets these itself, which is in time for the scheduler and the executors, but not for the driver's own fetches. */
    public static final Map<String, String> OF_PLUGIN = Map.ofEntries(
            entry("spark.shuffle.io.connectionCreationTimeout", "5s"),
            entry("spark.shuffle.io.retryWait", "1s"),
            // A task fetches a broadcast from a random executor that has it, even an excluded one, before it tries the
            // next.
            entry("spark.shuffle.io.maxRetries", "1"),
            // Each request to a new peer takes a thread, and each reader would ask hundreds of peers at once.
            entry("spark.reducer.maxReqsInFlight", "64"),
            // Spark would first ask each executor on the same machine for its folders, and wait for a frozen one.
            entry("spark.shuffle.readHostLocalDisk", "false"),
            // When an executor disconnects, Spark waits 5 s for a reason, which never comes for a lost machine.
            entry("spark.standalone.executorRemoveDelayOnDisconnection", "300ms"),
            // Spark's cleaner would wait for a frozen executor to drop a broadcast, and stopping Spark waits for the
            // cleaner.
            entry("spark.cleaner.referenceTracking.blocking", "false"),
            // Each machine of a minority that fails in turn may cost a stage one attempt.
            entry("spark.stage.maxConsecutiveAttempts", "100"));

    public static final Map<String, String> OF_HDFS_CLIENT = Map.ofEntries(
            hadoop("fs.hdfs.impl", ResilientFileSystem.class.getName()),
            hadoop("dfs.client.socket-timeout", 10_000),
            hadoop("dfs.datanode.socket.write.timeout", 10_000),
            // An HDFS block with no replica in reach fails its task soon, so that the job monitor learns of it.
            hadoop("dfs.client.max.block.acquire.failures", 1),
            hadoop("dfs.client.retry.window.base", 500),
            // A pipeline that loses a data node goes on with the others. If they are too few, we rerun the task.
            hadoop("dfs.client.block.write.replace-datanode-on-failure.policy", "NEVER"),
            // Closing a file waits for the data nodes' reports, by default in steps of 400 ms and more.
            hadoop("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", 10),
            hadoop("dfs.client.block.write.locateFollowingBlock.max.delay.ms", 1000),
            hadoop("dfs.client.block.write.locateFollowingBlock.retries", 30),
            // A call waits for a name node that is restarting, frozen or cut off, for 70 to 100 s in all.
            hadoop("dfs.client.retry.policy.enabled", true),
            hadoop("dfs.client.retry.policy.spec", "2000,5"),
            hadoop("ipc.client.connect.timeout", 3000),
            hadoop("ipc.client.connect.max.retries.on.timeouts", 3),
            hadoop("ipc.client.rpc-timeout.ms", 15_000));

    private FaultSettings() {}

    /** Adds the plugin's settings where the application has made none. */
    static void addTo(SparkConf application) {
        OF_PLUGIN.forEach(application::setIfMissing);
        if (!application.contains(NETWORK_TIMEOUT)) {
            application.setIfMissing("spark.shuffle.io.connectionTimeout", SILENCE);
        }
    }

    private static Map.Entry<String, String> hadoop(String key, Object value) {
        return entry("spark.hadoop." + key, value.toString());
    }
}
