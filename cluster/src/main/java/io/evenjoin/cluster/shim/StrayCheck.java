package io.evenjoin.cluster.shim;

import com.codahale.metrics.MetricRegistry;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import org.apache.spark.metrics.sink.Sink;

/**
 * Ends an executor that was launched for an earlier application. A client's drivers all listen on one port, and Spark's
 * takes any executor that calls. So an order to launch that a partition had held up would add one to the next job.
 *
 * <pre>
 *   driver A --launch, "for A"--&gt; master ----- late -----&gt; executor: "for A" is not "I am B", so it ends
 *   driver B --settings, "I am B"--------------------------^
 * </pre>
 *
 * It poses as a sink of metrics, since those are made after an executor has the driver's settings and before it
 * registers. A plugin starts only once the driver has counted it.
 */
public final class StrayCheck implements Sink {
    private static final String LAUNCHED_FOR = "EVENJOIN_APPLICATION";
    private static final String SINK = "spark.metrics.conf.executor.sink.strayCheck.";
    private static final String DRIVER_OF = "application";

    /** Spark calls this by reflection. */
    public StrayCheck(Properties fromDriver, MetricRegistry unused) {
        if (!fromDriver.getProperty(DRIVER_OF).equals(System.getenv(LAUNCHED_FOR))) {
            throw new IllegalStateException("This executor's application has ended, and another has its driver's port");
        }
    }

    public static Map<String, String> ofNewApplication() {
        String id = UUID.randomUUID().toString();
        return Map.of(
                "spark.executorEnv." + LAUNCHED_FOR,
                id,
                SINK + DRIVER_OF,
                id,
                SINK + "class",
                StrayCheck.class.getName());
    }

    @Override
    public void start() {}

    @Override
    public void stop() {}

    @Override
    public void report() {}
}
