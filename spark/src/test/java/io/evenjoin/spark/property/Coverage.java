package io.evenjoin.spark.property;

import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.JoinReport;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** What the trials were seen to do. A property that never reached a path has shown nothing about it. */
final class Coverage {
    private final Set<Object> seen = ConcurrentHashMap.newKeySet();

    /**
     * One worker holds every shuffle block, so partial replication never beats a broadcast here;
     * the simulation in core covers it.
     */
    private enum Way {
        HOT_IN_BOTH,
        BROADCAST,
        COLD,
        PASSED_ON_BY_BUCKET,
        CUT_AGAIN_IN_A_THIRD_ROUND,
        PADDING_ACROSS_TILES,
        SPLIT_AND_SPILLED,
        PLANNED_UNDER_SQL
    }

    void add(Tables tables) {
        seen.addAll(tables.key());
        seen.addAll(tables.recipes().left().payloads());
        seen.addAll(tables.recipes().right().payloads());
    }

    void add(JoinReport report) {
        for (HotKey key : report.hotKeys()) {
            boolean cut = key.leftChunks() * key.rightChunks() > 1;
            mark(Way.HOT_IN_BOTH, key.leftChunks() > 1 && key.rightChunks() > 1);
            mark(Way.BROADCAST, key.broadcast() && cut);
        }
        mark(Way.COLD, report.counts().cold() > 0);
        // Only the first round has buckets, so a third round can come only from a second
        // repartitioning.
        mark(Way.CUT_AGAIN_IN_A_THIRD_ROUND, report.rounds() >= 3);
        mark(
                Way.PADDING_ACROSS_TILES,
                report.stages().stream().anyMatch(stage -> stage.name().startsWith("pad")));
    }

    /** An empty profile puts every row in one bucket, and calls no key hot. */
    void addUnprofiled(JoinReport report) {
        add(report);
        mark(Way.PASSED_ON_BY_BUCKET, !report.hotKeys().isEmpty());
        mark(Way.SPLIT_AND_SPILLED, report.spilledBytes() > 0);
    }

    void addUnderSql(Trial trial) {
        mark(Way.PLANNED_UNDER_SQL, trial.isPlannedOnOurOperator());
    }

    List<Object> missing() {
        return Stream.<Object[]>of(Way.values(), KeyType.values(), Payload.values())
                .flatMap(Arrays::stream)
                .filter(each -> !seen.contains(each))
                .toList();
    }

    private void mark(Way way, boolean taken) {
        if (taken) {
            seen.add(way);
        }
    }
}
