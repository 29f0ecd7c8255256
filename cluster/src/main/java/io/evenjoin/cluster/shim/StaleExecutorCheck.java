package io.evenjoin.cluster.shim;

import com.codahale.metrics.MetricRegistry;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import org.apache.spark.metrics.sink.Sink;

/**
 * Stops an executor that was launched for an earlier application. A driver accepts any executor
 * that registers at its port, so a launch that a network partition has delayed could add one to a
 * later application on the same port.
 *
 * <pre>
 *   driver A --launch, "for A"--&gt; master ----- late -----&gt; executor: "for A" is not "I am B", so it ends
 *   driver B --settings, "I am B"--------------------------^
 * </pre>
 *
 * <p>The check is a metrics sink, because Spark creates those after an executor has fetched the
 * driver's settings and before it registers. A plugin would start too late.
 */
public final class StaleExecutorCheck implements Sink {
    private static final String LAUNCHED_FOR = "EVENJOIN_APPLICATION";
    private static final String SINK = "spark.metrics.conf.executor.sink.staleExecutorCheck.";
    private static final String APPLICATION_KEY = "application";

    /** Spark calls this by reflection. */
    public StaleExecutorCheck(Properties fromDriver, MetricRegistry unused) {
        if (!fromDriver.getProperty(APPLICATION_KEY).equals(System.getenv(LAUNCHED_FOR))) {
            throw new IllegalStateException("This executor's application has ended, and another has its driver's port");
        }
    }

    public static Map<String, String> ofNewApplication() {
        String id = UUID.randomUUID().toString();
        return Map.of(
                "spark.executorEnv." + LAUNCHED_FOR,
                id,
                SINK + APPLICATION_KEY,
                id,
                SINK + "class",
                StaleExecutorCheck.class.getName());
    }

    @Override
    public void start() {}

    @Override
    public void stop() {}

    @Override
    public void report() {}
}
