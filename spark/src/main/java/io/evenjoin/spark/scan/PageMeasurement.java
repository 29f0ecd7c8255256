package io.evenjoin.spark.scan;

import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.side.Measurement;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.scan.ScanEligibility.Checked;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.storage.scan.ChunkPrefetcher;
import io.evenjoin.storage.scan.CutCost;
import io.evenjoin.storage.scan.Footer;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.PageSizes;
import io.evenjoin.storage.scan.PageSizes.Measured;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.Splits.FileRows;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Has {@link PageSizes} look into the row groups whose footers do not show where their bytes are. The driver does that
 * for a small table, and otherwise the workers do. Both find the same.
 */
final class PageMeasurement {
    /** A smaller row group is not worth dividing by its pages. */
    private static final long MIN_LARGE_BYTES = 4 << 20;

    /** A row group of up to this many times a core's share is read about as soon by one task as by several. */
    private static final int SHARES_OF_LARGE = 2;

    /** About half a second's work. */
    private static final long MAX_DRIVER_BYTES = 256 << 20;

    /** With smaller batches than usual the driver takes less, so that small tables reach the stage too. */
    private static final long DRIVER_BYTES_PER_BATCH_ROW = 64 << 10;

    private static final int MAX_TASK_READERS = 8;

    private final Tuning tuning;
    private final Inspector inspector;
    private final List<FileRows> doubtfulFiles = new ArrayList<>();
    private final Map<InputFile, List<RowRange>> doubtfulGroups = new HashMap<>();

    /** At most what their pages take, uncompressed. */
    private long pageBytes;

    /** The size of all row groups, by their footers. */
    private final long statedBytes;

    private record Inspector(List<String> fields, long largeBytes, Broadcast<SerializableConfiguration> hadoop)
            implements Serializable {
        List<Measured> measure(RowRange range) {
            return PageSizes.measure(range, fields, largeBytes, hadoop.value().value());
        }

        boolean prefetches(RowRange range) {
            return ChunkPrefetcher.isUsedFor(range.file(), hadoop.value().value());
        }

        /** On an object store it mostly waits, so it takes as many ranges at once as fit in the memory. */
        List<Measured> measureInTask(List<RowRange> ranges, long memoryBytes, TaskContext context) {
            Function<RowRange, List<Measured>> one = range -> {
                TaskKill.throwIfKilled(context);
                return measure(range);
            };
            int readers = (int) Math.min(MAX_TASK_READERS, memoryBytes / ChunkPrefetcher.SMALL_BUDGET_BYTES);
            if (readers < 2 || !prefetches(ranges.get(0))) {
                return ranges.stream().map(one).flatMap(List::stream).toList();
            }
            TaskMemory memory = TaskMemory.reserve(context, readers * ChunkPrefetcher.SMALL_BUDGET_BYTES);
            try (memory) {
                return Concurrently.map(ranges, readers, one::apply).stream()
                        .flatMap(List::stream)
                        .toList();
            } catch (IOException interrupted) {
                throw new UncheckedIOException(interrupted);
            }
        }
    }

    PageMeasurement(
            List<Checked> files, List<String> fields, Tuning tuning, Broadcast<SerializableConfiguration> hadoop) {
        this.tuning = tuning;
        statedBytes = files.stream()
                .flatMapToLong(file -> IntStream.range(0, file.rows().rowGroupBytes().length)
                        .filter(group -> !file.pruned().get(group))
                        .mapToLong(group -> file.rows().rowGroupBytes()[group]))
                .sum();
        inspector = new Inspector(fields, largeBytes(statedBytes), hadoop);
        files.forEach(this::addDoubtful);
    }

    boolean fitsDriver() {
        return pageBytes <= Math.min(MAX_DRIVER_BYTES, Runtime.getRuntime().maxMemory() / 4);
    }

    boolean suitsDriver() {
        return fitsDriver() && pageBytes <= DRIVER_BYTES_PER_BATCH_ROW * tuning.batchRows();
    }

    List<Measured> onDriver() {
        return sizesOf(ParquetScan.inParallel(merged(groupsOf(doubtfulFiles)), inspector::measure));
    }

    Measurement<List<Measured>> onWorkers(SparkContext spark, ScanListing listing, Consumer<List<Measured>> reader) {
        List<RowRange> rowGroups = groupsOf(listing.byHost(doubtfulFiles));
        int count = Math.min(rowGroups.size(), tuning.cores());
        List<List<RowRange>> tasks = IntStream.range(0, count)
                .mapToObj(task -> merged(share(rowGroups, task, count)))
                .toList();
        Inspector shipped = inspector;
        long memoryBytes = tuning.taskMemoryBytes() / 4;
        MappedRdd<RowRange, List<Measured>> stage =
                new MappedRdd<>(new ListRdd<>(spark, List.of(), tasks), (ranges, context) -> {
                    RetryPolicy.delayFailureOnMissingInput(context);
                    List<RowRange> all = new ArrayList<>();
                    ranges.forEachRemaining(all::add);
                    return List.of(shipped.measureInTask(all, memoryBytes, context))
                            .iterator();
                });
        return new Measurement<>(
                stage,
                tasks.stream()
                        .map(ranges -> new TaskCost(1, 0, listing.hosts(ranges)))
                        .toList(),
                results -> reader.accept(sizesOf(results)));
    }

    private void addDoubtful(Checked file) {
        FileRows groups = file.rows();
        long fileRows = groups.rows();
        List<RowRange> rowGroups = new ArrayList<>();
        long start = 0;
        for (int group = 0; group < groups.rowGroupRows().length; start += groups.rowGroupRows()[group++]) {
            Footer.Text text = file.text().get(group);
            boolean isLarge = groups.rowGroupBytes()[group] >= inspector.largeBytes();
            if (!file.pruned().get(group) && text.pageBytes() > 0 && (isLarge || text.mayBeFarLarger())) {
                rowGroups.add(new RowRange(groups.file(), fileRows, start, start + groups.rowGroupRows()[group]));
                pageBytes += text.pageBytes();
            }
        }
        if (!rowGroups.isEmpty()) {
            doubtfulFiles.add(groups);
            doubtfulGroups.put(groups.file(), rowGroups);
        }
    }

    private List<RowRange> groupsOf(List<FileRows> files) {
        return files.stream()
                .flatMap(file -> doubtfulGroups.get(file.file()).stream())
                .toList();
    }

    private static List<RowRange> share(List<RowRange> all, long task, int tasks) {
        return all.subList((int) (task * all.size() / tasks), (int) ((task + 1) * all.size() / tasks));
    }

    /**
     * Joins adjacent row groups, so that their file is opened once. On an object store it joins only what a reader can
     * fetch at once, since that reader's further requests would wait for one another.
     */
    private List<RowRange> merged(List<RowRange> ranges) {
        List<RowRange> runs = new ArrayList<>();
        for (RowRange range : ranges) {
            int last = runs.size() - 1;
            boolean adjacent = last >= 0
                    && runs.get(last).file().equals(range.file())
                    && runs.get(last).toRow() == range.fromRow()
                    && (storedBytes(runs.get(last)) + storedBytes(range) <= ChunkPrefetcher.SMALL_BUDGET_BYTES
                            || !inspector.prefetches(range));
            long from = adjacent ? runs.remove(last).fromRow() : range.fromRow();
            runs.add(new RowRange(range.file(), range.fileRows(), from, range.toRow()));
        }
        return runs;
    }

    private static long storedBytes(RowRange range) {
        return (long) ((double) range.file().lengthBytes() * (double) range.rows() / (double) range.fileRows());
    }

    private long largeBytes(long tableBytes) {
        long shares = Math.max(tuning.cores() / SHARES_OF_LARGE, (long) CutCost.SPLITS_PER_WORKER * tuning.workers());
        return Math.max(MIN_LARGE_BYTES, tableBytes / shares);
    }

    /**
     * Keeps the parts of only those row groups that have turned out large. The end of a part is taken for a cheap place
     * to cut, which only the end of a row group is.
     */
    private List<Measured> sizesOf(List<List<Measured>> results) {
        List<Measured> groups = results.stream().flatMap(List::stream).toList();
        long largeBytes = largeBytes(statedBytes
                + (long) groups.stream()
                        .mapToDouble(group -> group.size().bytes() - (double) group.statedBytes())
                        .sum());
        return groups.stream()
                .map(group -> group.size().bytes() >= (double) largeBytes
                        ? group
                        : new Measured(group.file(), group.rowGroup(), group.statedBytes(), List.of(group.size())))
                .toList();
    }
}
