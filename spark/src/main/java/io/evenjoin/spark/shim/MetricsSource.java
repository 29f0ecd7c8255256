package io.evenjoin.spark.shim;

import com.codahale.metrics.MetricRegistry;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.apache.spark.SparkContext;
import org.apache.spark.metrics.source.Source;

/**
 * A source of Spark's metrics system. The public way to add one is a plugin, which every user would have to name in a
 * setting.
 */
public record MetricsSource(String sourceName, MetricRegistry metricRegistry) implements Source {
    private static final Map<SparkContext, MetricRegistry> REGISTERED = new WeakHashMap<>();

    /**
     * Returns our one source in an application. Spark sees only the metrics that {@code declare} adds, at the first
     * call.
     */
    public static synchronized MetricRegistry registry(
            SparkContext spark, String name, Consumer<MetricRegistry> declare) {
        return REGISTERED.computeIfAbsent(spark, any -> {
            MetricRegistry registry = new MetricRegistry();
            declare.accept(registry);
            spark.env().metricsSystem().registerSource(new MetricsSource(name, registry));
            return registry;
        });
    }
}
