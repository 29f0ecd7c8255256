package io.evenjoin.spark.scan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;

/**
 * Gives each listed file a <i>home</i>: one of the hosts that store it, so that all hosts have about the same bytes.
 * Every stage prefers to read the file there.
 */
public final class FileHomes {
    /** The home of a file whose hosts are unknown. */
    public static final String NONE = "";

    /** A host is preferred if it holds at least this fraction of the bytes that the best host holds. */
    private static final double NEARLY_ALL = 0.9;

    private FileHomes() {}

    public static List<String> of(List<FileStatus> files) {
        Map<String, Long> bytesAtHome = new HashMap<>();
        return files.stream()
                .map(file -> {
                    Map<String, Long> stored = new TreeMap<>();
                    addBytesByHost(file, 0, file.getLen(), stored);
                    String home = best(stored).stream()
                            .min(Comparator.comparingLong(host -> bytesAtHome.getOrDefault(host, 0L)))
                            .orElse(NONE);
                    bytesAtHome.merge(home, file.getLen(), Long::sum);
                    return home;
                })
                .toList();
    }

    /** Adds what each host stores of a file's bytes {@code [from, to)}. */
    static void addBytesByHost(FileStatus file, long from, long to, Map<String, Long> bytesByHost) {
        if (file instanceof LocatedFileStatus located && located.getBlockLocations() != null) {
            for (BlockLocation block : located.getBlockLocations()) {
                long bytes = Math.min(to, block.getOffset() + block.getLength()) - Math.max(from, block.getOffset());
                hostsOf(block)
                        .filter(host -> bytes >= 0 && !host.equals("localhost"))
                        .forEach(host -> bytesByHost.merge(host, bytes, Long::sum));
            }
        }
    }

    static List<String> best(Map<String, Long> bytesByHost) {
        long most = bytesByHost.values().stream().reduce(0L, Math::max);
        return bytesByHost.keySet().stream()
                .filter(host -> bytesByHost.get(host) >= NEARLY_ALL * (double) most)
                .toList();
    }

    private static Stream<String> hostsOf(BlockLocation block) {
        try {
            return Stream.of(block.getHosts());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
