package io.evenjoin.spark.metrics;

import com.codahale.metrics.Counter;
import com.codahale.metrics.DefaultSettableGauge;
import com.codahale.metrics.MetricRegistry;
import com.codahale.metrics.SettableGauge;
import io.evenjoin.core.error.ErrorKind;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.spark.shim.MetricsSource;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.spark.SparkContext;

/**
 * The driver's metrics source {@code evenjoin}, which every sink of Spark's reports, Prometheus' included. It has
 * counts since the application began, and gauges of the last join that ended. No key's value is in it.
 */
public final class ApplicationMetrics {
    private static final List<String> OUTCOMES =
            List.of("committed", "alreadyCommitted", "refused", "failed", "unknown");

    private static final Map<String, Function<JoinReport, Number>> OF_LAST_JOIN = Map.of(
            "keysHotInBoth", report -> report.keysOn(KeyPath.HOT_IN_BOTH),
            "keysHotInOne", report -> report.keysOn(KeyPath.HOT_IN_ONE),
            "loadRatio", JoinReport::loadRatio,
            "byteLoadRatio", JoinReport::byteLoadRatio,
            "rounds", JoinReport::rounds,
            "spilledBytes", JoinReport::spilledBytes);

    private final MetricRegistry registry;

    private ApplicationMetrics(MetricRegistry registry) {
        this.registry = registry;
    }

    /**
     * The first join registers the source. All its metrics exist from then on, so that an alert can see a count's first
     * step.
     */
    public static ApplicationMetrics of(SparkContext spark) {
        return new ApplicationMetrics(MetricsSource.registry(spark, "evenjoin", registry -> {
            List.of("joins.ended", "joins.uneven").forEach(registry::counter);
            OUTCOMES.forEach(outcome -> registry.counter("commits." + outcome));
            OF_LAST_JOIN
                    .keySet()
                    .forEach(name -> registry.register("lastJoin." + name, new DefaultSettableGauge<Number>(0)));
        }));
    }

    public void joinEnded(JoinReport report) {
        OF_LAST_JOIN.forEach((name, value) ->
                registry.<SettableGauge<Number>>gauge("lastJoin." + name).setValue(value.apply(report)));
        registry.counter("joins.uneven").inc(report.loadWarning().isPresent() ? 1 : 0);
        registry.counter("joins.ended").inc();
    }

    public void committed(boolean byAnEarlierRun) {
        commits(byAnEarlierRun ? "alreadyCommitted" : "committed").inc();
    }

    public void writeFailed(ErrorKind kind) {
        String outcome = switch (kind) {
            case USER, RETRYABLE -> "failed";
            case REFUSED -> "refused";
            case UNKNOWN_OUTCOME -> "unknown";
        };
        commits(outcome).inc();
    }

    private Counter commits(String outcome) {
        return registry.counter("commits." + outcome);
    }
}
