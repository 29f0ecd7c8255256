package io.evenjoin.spark.script;

import io.evenjoin.storage.store.Location;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/**
 * The read set and the write set of a job, from its text or its plan. Two jobs keep their order if one writes what
 * the other reads or writes. But appends to one table may run at once, and so may writes to different partitions of it.
 *
 * @param reads folders, each with all that is in it, and names of tables
 * @param partition the values in its PARTITION clause, by column
 */
public record Footprint(List<String> reads, List<String> writes, Map<String, String> partition, boolean appends) {
    /** Stands for a table that is not known. */
    static final String ANYTHING = "*";

    public Footprint {
        reads = reads.stream().map(Footprint::canonical).toList();
        writes = writes.stream().map(Footprint::canonical).toList();
    }

    public Footprint(List<String> reads, String out) {
        this(reads, List.of(out), Map.of(), false);
    }

    public boolean usesHdfs() {
        return union(reads, writes).stream().anyMatch(place -> place.startsWith("hdfs:"));
    }

    /** Adds what the analysed plan of the same job shows. That spells a partition's values as their folders do. */
    Footprint and(Footprint analysed) {
        return new Footprint(union(reads, analysed.reads), union(writes, analysed.writes), analysed.partition, appends);
    }

    /** Where the symbolic links in a local folder lead, whether or not anything is there yet. */
    public static List<String> linksIn(String place) throws IOException {
        List<String> targets = new ArrayList<>();
        if (place.startsWith("file:")) {
            Files.walkFileTree(
                    java.nio.file.Path.of(new Path(place).toUri().getPath()),
                    Set.of(FileVisitOption.FOLLOW_LINKS),
                    Integer.MAX_VALUE,
                    new LinkCollector(targets));
        }
        return targets;
    }

    public boolean conflictsWith(Footprint other) {
        return changesRowsOf(other) || other.changesInputOf(this);
    }

    /** Whether it changes what the other reads, or what the other has written. */
    boolean changesRowsOf(Footprint other) {
        return changesInputOf(other) || (overlap(writes, other.writes) && !commutesWith(other));
    }

    public boolean changesInputOf(Footprint other) {
        return overlap(writes, other.reads);
    }

    /** Whether it may delete this folder along with one that it writes. */
    boolean mayDelete(String folder) {
        return !appends && writes.stream().anyMatch(written -> isIn(canonical(folder), written));
    }

    /** Whether both add to the same rows, or compute them from themselves, so that one may be the other in other words. */
    boolean mayRepeat(Footprint other) {
        return isCumulative() && other.isCumulative() && overlap(writes, other.writes) && !hasOtherPartitionThan(other);
    }

    private boolean isCumulative() {
        return appends
                || overlap(
                        writes,
                        reads.stream().filter(place -> !place.equals(ANYTHING)).toList());
    }

    private boolean hasOtherPartitionThan(Footprint other) {
        return partition.keySet().stream()
                .filter(other.partition::containsKey)
                .anyMatch(column -> differ(partition.get(column), other.partition.get(column)));
    }

    /** On an object store, Hadoop's committers end a job by discarding all unfinished files in its table, other jobs' too. */
    private boolean commutesWith(Footprint other) {
        return writes.equals(other.writes)
                && writes.stream().allMatch(place -> place.matches("(?s)(table|file|hdfs):.*"))
                && ((appends && other.appends) || hasOtherPartitionThan(other));
    }

    /**
     * Whether two partition values differ, whatever the column's type, which is not known yet. So 1 equals 1.0, and
     * 2027-1-5 equals 2027-01-05 00:00:00.
     */
    private static boolean differ(String one, String other) {
        if (NumberUtils.isParsable(one) && NumberUtils.isParsable(other)) {
            return new BigDecimal(one).compareTo(new BigDecimal(other)) != 0;
        }
        return !plain(one).equals(plain(other));
    }

    private static String plain(String value) {
        return value.strip()
                .toLowerCase(Locale.ROOT)
                .replaceAll("(?<!\\d)0+(?=\\d)", "")
                .replaceFirst("([ t:.]0)+$", "");
    }

    /** One folder may have many names: through a local link, or through another name of its name node. */
    private static String canonical(String place) {
        return place.startsWith("file:")
                ? Uncheck.get(() -> Location.of(new Path(place), new Configuration(false)))
                        .path()
                        .toString()
                : place.replaceFirst("^hdfs://[^/]*", "hdfs:");
    }

    private static List<String> union(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }

    private static boolean overlap(List<String> some, List<String> others) {
        return some.stream().anyMatch(one -> others.stream().anyMatch(other -> isIn(one, other) || isIn(other, one)));
    }

    private static boolean isIn(String place, String folder) {
        return folder.equals(ANYTHING) || (place + "/").startsWith(folder.endsWith("/") ? folder : folder + "/");
    }
}
