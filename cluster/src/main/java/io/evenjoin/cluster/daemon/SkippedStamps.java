package io.evenjoin.cluster.daemon;

import io.evenjoin.cluster.layout.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * The generation stamps that a name node's store has never given to a block. It skips a random number of them at each
 * start, so two runs from the same disk use different ones, and each knows the other's blocks for foreign.
 *
 * <pre>
 *   the first disk         ..used..used..|....skipped....|..used..
 *   its backup, restored   ..used..|..........skipped..........|..used..
 * </pre>
 */
final class SkippedStamps {
    /** Far more than a run uses, and few enough for millions of starts. */
    private static final long MAX_SKIP = 1L << 40;

    /** From the first stamp of each range to its last. */
    private final NavigableMap<Long, Long> ranges = new TreeMap<>();

    private SkippedStamps() {}

    /** Adds a range after the last stamp that was used, and saves it. */
    static SkippedStamps skipAfter(long lastUsed, Path file) throws IOException {
        SkippedStamps stamps = new SkippedStamps();
        if (Files.exists(file)) {
            for (String line : Files.readAllLines(file)) {
                String[] range = line.split(" ", 2);
                stamps.ranges.put(Long.parseLong(range[0]), Long.parseLong(range[1]));
            }
        }
        // A run that wrote no block has left the stamp where it was.
        stamps.ranges.values().removeIf(last -> last > lastUsed);
        stamps.ranges.put(lastUsed + 1, lastUsed + ThreadLocalRandom.current().nextLong(MAX_SKIP / 2, MAX_SKIP));
        AtomicFiles.write(
                file,
                stamps.ranges.entrySet().stream()
                        .map(range -> range.getKey() + " " + range.getValue() + "\n")
                        .collect(Collectors.joining()));
        return stamps;
    }

    long last() {
        return ranges.lastEntry().getValue();
    }

    boolean contains(long stamp) {
        Map.Entry<Long, Long> range = ranges.floorEntry(stamp);
        return range != null && stamp <= range.getValue();
    }
}
