package io.evenjoin.spark.lookout;

import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/**
 * Finds workers that are frozen, cut off or without a working disk, within seconds; name it in {@code spark.plugins}. Spark needs a long
 * silence to give an executor up, because it cannot take that back, and never notices one that has lost only its peers.
 *
 * <pre>
 *   each executor's Lookout, every second                 the driver's Reachability
 *     "I am here, and could not reach these"   ------&gt;    Patrol and Verdicts: who is cut off?
 *     connects to a few peers                  &lt;------    "try these next; avoid those; these are relays"
 * </pre>
 *
 * A worker that is cut off gets no tasks until it is back. Its shuffle output is fetched through relays, unless it is lost.
 */
public final class LookoutPlugin implements SparkPlugin {
    @Override
    public DriverPlugin driverPlugin() {
        return new Reachability();
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new Lookout();
    }
}
