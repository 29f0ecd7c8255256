package io.evenjoin.spark.run;

import io.evenjoin.core.plan.Worker;
import io.evenjoin.spark.lookout.Reachability;
import io.evenjoin.spark.rows.Expressions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.SparkContext;
import org.apache.spark.storage.BlockManagerId;

/** Which workers a job can use, and which it has had. */
final class Roster {
    private static final Worker EMBEDDED = new Worker("driver", "localhost");

    private final SparkContext spark;
    private final Set<Worker> seen = new LinkedHashSet<>();
    private final List<Worker> throughout;
    private volatile List<Worker> usable;

    Roster(SparkContext spark) {
        this.spark = spark;
        usable = ask();
        seen.addAll(usable);
        throughout = new ArrayList<>(usable);
    }

    /** As of the last {@link #refresh}. Safe to call from Spark's scheduler thread. */
    List<Worker> usable() {
        return usable;
    }

    List<Worker> seen() {
        return List.copyOf(seen);
    }

    List<Worker> throughout() {
        return List.copyOf(throughout);
    }

    boolean isEmbedded() {
        return spark.isLocal();
    }

    void refresh() {
        usable = ask();
        seen.addAll(usable);
        throughout.retainAll(new HashSet<>(usable));
    }

    /**
     * Whether tasks must be placed anew: a worker has been lost since the last {@link #refresh}, or there was none. One
     * that came and went since then had no tasks, and must not cost the others theirs, however often it crashes.
     */
    boolean isOutOfDate() {
        Set<Worker> now = new HashSet<>(ask());
        throughout.retainAll(now);
        return usable.isEmpty() ? !now.isEmpty() : !now.containsAll(usable);
    }

    /** The scheduler knows which executors take tasks, and the block manager knows their hosts. */
    private List<Worker> ask() {
        if (spark.isLocal()) {
            return List.of(EMBEDDED);
        }
        Set<String> active = Reachability.usable(spark);
        List<BlockManagerId> managers = Expressions.list(
                spark.env().blockManager().master().getMemoryStatus().keys().toSeq());
        return managers.stream()
                .filter(manager -> active.contains(manager.executorId()))
                .map(manager -> new Worker(manager.executorId(), manager.host()))
                .sorted(Comparator.comparing((Worker worker) -> worker.id().length())
                        .thenComparing(Worker::id))
                .toList();
    }
}
