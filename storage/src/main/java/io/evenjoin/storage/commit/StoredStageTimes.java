package io.evenjoin.storage.commit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.evenjoin.core.report.Activity;
import io.evenjoin.core.report.LastMachines;
import io.evenjoin.core.report.ProcessorTime;
import io.evenjoin.core.report.StageTimes;
import io.evenjoin.core.report.Traffic;
import java.time.Instant;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * {@link StageTimes} as JSON, inside a {@link StoredReport} and under its rules.
 *
 * @param startedAtMillis Unix time
 * @param coreMillis by {@link Activity#key}
 * @param whyLast null if no machine was late
 */
record StoredStageTimes(
        long startedAtMillis,
        int machines,
        long halfMillis,
        long ninetyMillis,
        Map<String, Long> coreMillis,
        Processors processors,
        Bytes bytes,
        @JsonInclude(JsonInclude.Include.NON_NULL) Last whyLast) {
    StoredStageTimes {
        coreMillis.values().forEach(Objects::requireNonNull);
        requireNonNull(bytes);
    }

    static StoredStageTimes of(StageTimes times) {
        Map<String, Long> millis = new LinkedHashMap<>();
        times.coreMillis().forEach((activity, time) -> millis.put(activity.key(), time));
        Traffic traffic = times.traffic();
        return new StoredStageTimes(
                times.startedAt().toEpochMilli(),
                times.machines(),
                times.halfMillis(),
                times.ninetyMillis(),
                millis,
                Processors.of(times.processors()),
                new Bytes(traffic.read(), traffic.shuffled(), traffic.fetched(), traffic.written()),
                times.whyLast().map(Last::of).orElse(null));
    }

    StageTimes live() {
        Map<Activity, Long> millis = new EnumMap<>(Activity.class);
        coreMillis.forEach((key, time) -> millis.merge(activityOf(key), time, Long::sum));
        return new StageTimes(
                Instant.ofEpochMilli(startedAtMillis),
                machines,
                halfMillis,
                ninetyMillis,
                millis,
                processors == null ? ProcessorTime.NONE : processors.live(),
                new Traffic(bytes.read, bytes.shuffled, bytes.fetched, bytes.written),
                Optional.ofNullable(whyLast).map(Last::live));
    }

    /** A later version may know more activities. */
    private static Activity activityOf(String key) {
        return Stream.of(Activity.values())
                .filter(activity -> activity.key().equals(key))
                .findFirst()
                .orElse(Activity.OTHER);
    }

    record Processors(long executor, long others, long stolen, long idle) {
        static Processors of(ProcessorTime time) {
            return new Processors(time.executor(), time.others(), time.stolen(), time.idle());
        }

        ProcessorTime live() {
            return new ProcessorTime(executor, others, stolen, idle);
        }
    }

    record Bytes(long read, long shuffled, long fetched, long written) {}

    record Last(
            List<String> hosts,
            int count,
            long lateMillis,
            String activity,
            double bytesRatio,
            double timeRatio,
            boolean afterFailures) {
        Last {
            hosts = List.copyOf(hosts);
        }

        static Last of(LastMachines last) {
            return new Last(
                    last.hosts(),
                    last.count(),
                    last.lateMillis(),
                    last.activity().key(),
                    last.bytesRatio(),
                    last.timeRatio(),
                    last.afterFailures());
        }

        LastMachines live() {
            return new LastMachines(
                    hosts, count, lateMillis, activityOf(activity), bytesRatio, timeRatio, afterFailures);
        }
    }
}
