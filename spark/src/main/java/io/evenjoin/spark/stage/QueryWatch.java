package io.evenjoin.spark.stage;

import static java.util.stream.Collectors.groupingBy;

import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.shim.LostAttempts;
import io.evenjoin.spark.shim.RunningStage;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SparkContext;
import org.slf4j.LoggerFactory;

/**
 * One thread of the driver that looks at every running stage. Spark runs many stages of a query by itself, before, beside
 * and after the join, while no code of ours is on the stack. {@link WatchedQuery} says what is done about each.
 */
public final class QueryWatch {
    private static final Duration POLL = Duration.ofMillis(500);

    /** Between two stages, a query may have none for a while. */
    private static final Duration KEPT_WITHOUT_STAGES = Duration.ofSeconds(10);

    private static final Set<SparkContext> WATCHED = Collections.newSetFromMap(new WeakHashMap<>());

    private final SparkContext spark;
    private final AttemptProgress progress = new AttemptProgress();
    private final Map<String, WatchedQuery> queries = new HashMap<>();
    private final Map<String, Duration> absences = new HashMap<>();

    private QueryWatch(SparkContext spark) {
        this.spark = spark;
    }

    /** Does nothing if the application has its watch. That ends with the application. */
    public static synchronized void start(SparkContext spark) {
        if (!spark.isStopped() && WATCHED.add(spark)) {
            QueryWatch watch = new QueryWatch(spark);
            spark.addSparkListener(watch.progress);
            LostAttempts.forgive(spark, JobMonitor.STAGED_PROPERTY);
            Thread thread = new Thread(null, watch::run, "evenjoin-query-watch", 0, /* inheritThreadLocals= */ false);
            thread.setDaemon(true);
            thread.start();
        }
    }

    private void run() {
        for (; !spark.isStopped(); LockSupport.parkNanos(POLL.toNanos())) {
            neverFailing(this::look);
        }
    }

    /** Time passes only by looks, so a pause of the driver counts against no task. */
    private void look() {
        Map<String, List<RunningStage>> byQuery = RunningStage.all(spark).stream()
                .filter(stage -> WatchedQuery.idOf(stage).isPresent())
                .collect(groupingBy(stage -> WatchedQuery.idOf(stage).orElseThrow()));
        progress.advance(
                byQuery.values().stream()
                        .flatMap(List::stream)
                        .flatMap(stage -> stage.attempts().stream())
                        .toList(),
                POLL);
        absences.replaceAll((id, time) -> time.plus(POLL));
        byQuery.forEach((id, stages) -> neverFailing(() -> {
            absences.put(id, Duration.ZERO);
            queries.computeIfAbsent(id, any -> new WatchedQuery(spark, stages.get(0), progress::motionless))
                    .look(stages);
        }));
        absences.values().removeIf(time -> time.compareTo(KEPT_WITHOUT_STAGES) > 0);
        queries.keySet().retainAll(absences.keySet());
    }

    /** A query may have a bad setting, which it reports itself, or Spark may be stopping. */
    private static void neverFailing(Runnable look) {
        try {
            look.run();
        } catch (Exception | VirtualMachineError failure) { // Scala throws checked exceptions without declaring them.
            LoggerFactory.getLogger(QueryWatch.class).debug("A look at the running stages has failed", failure);
        }
    }
}
