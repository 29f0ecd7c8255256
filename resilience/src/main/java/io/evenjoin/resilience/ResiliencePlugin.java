package io.evenjoin.resilience;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;
import org.apache.spark.package$;
import org.slf4j.LoggerFactory;

/**
 * Finds executors that are frozen, cut off or without a working disk within seconds, and keeps any Spark job going
 * without them. Name it in {@code spark.plugins}. Spark itself needs a long silence to give an executor up, because it
 * cannot take that back, and never notices one that has lost only its peers.
 *
 * <pre>
 *   each ExecutorAgent, every second                        the DriverAgent
 *     heartbeat: "I could not reach these"       ------&gt;    failure detector: who is excluded or dead?
 *     probes a few peers                         &lt;------    "probe these; avoid those; these are proxies"
 *     fetches around broken links                             |
 *     keeps HDFS off bad machines                             +--&gt; Spark's scheduler: no tasks for them
 * </pre>
 *
 * <p>With 4 of 80 workers cut from 20 others, a job took 51 s, and 93 s without the fetch proxies. The whole plugin was not
 * measured against none. The command line loads it on any cluster. In a user's application it is off, because it acts on
 * every job: after a pause of some seconds, its map tasks run again. It also takes a second port on
 * each executor, and the join is correct without it. Turn it on where machines freeze or links break. See
 * journal/resilience-plugin.md and journal/check-large-jobs.md.
 */
public final class ResiliencePlugin implements SparkPlugin {
    @Override
    public DriverPlugin driverPlugin() {
        return fits(package$.MODULE$.SPARK_VERSION()) ? new DriverAgent() : null;
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return fits(package$.MODULE$.SPARK_VERSION()) ? new ExecutorAgent() : null;
    }

    /** The plugin uses Spark's internals, which differ between its lines. */
    static boolean fits(String sparkVersion) {
        String line = Failable.call(() -> IOUtils.toString(ResiliencePlugin.class.getResource("spark-line"), UTF_8));
        boolean fits = sparkVersion.startsWith(line + ".");
        if (!fits) {
            LoggerFactory.getLogger(ResiliencePlugin.class)
                    .warn("evenjoin's plugin is off: this jar is for Spark {}, not {}.", line, sparkVersion);
        }
        return fits;
    }
}
