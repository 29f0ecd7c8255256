package io.evenjoin.spark.scan;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.ScanTasks;
import io.evenjoin.storage.scan.CutCost;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.PageSizes;
import io.evenjoin.storage.scan.PageSizes.Measured;
import io.evenjoin.storage.scan.PrunedFile;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.Splits;
import io.evenjoin.storage.scan.Splits.FileRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Decides which rows each task of a {@link ParquetScan} reads. That depends only on the files and the tuning, and never on
 * where anything ran, so every evaluation of a query gives a row the same position.
 *
 * <pre>
 *   the footers' sizes --> corrected by {@link PageSizes} --> even splits --> those that a filter favours, cut again
 * </pre>
 */
final class ScanSplits {
    private static final int MIN_TASKS_PER_CORE = 2;
    /**
     * Every bucket fetches a shuffle block from every task, so with more cores a second task for
     * each costs more than it saves.
     */
    private static final int FEW_CORES = 64;

    private final List<FileRows> files;
    private final Map<InputFile, PrunedFile> pruned;
    private final ScanListing listing;
    private final double sharedPart;

    /** The files' rows that are left after pruning, with their sizes. */
    private List<FileRows> remaining;

    /** What has been worked out for each tuning. With many files that takes seconds, and every stage asks for it. */
    private final Map<Tuning, Layout> layouts = new HashMap<>();

    private record Layout(List<List<RowRange>> inFiles, List<Volume> sizes) {}

    /** The splits that were cut again, by the number of cores that they were made for. */
    private final Map<Integer, List<List<RowRange>>> divided = new HashMap<>();

    private boolean hasSlowRows;

    /** @param sharedPart see {@link CutCost} */
    ScanSplits(List<FileRows> files, Map<InputFile, PrunedFile> pruned, ScanListing listing, double sharedPart) {
        this.sharedPart = sharedPart;
        this.files = files;
        this.pruned = pruned;
        this.listing = listing;
        refine(List.of());
    }

    /** To be called before any split is asked for. */
    synchronized void expectSlowRows() {
        hasSlowRows = true;
    }

    /** Takes measured sizes in place of the footers'. */
    synchronized void refine(List<Measured> measured) {
        if (measured.isEmpty() && remaining != null) {
            return;
        }
        layouts.clear();
        Map<InputFile, List<Measured>> byFile = measured.stream().collect(Collectors.groupingBy(Measured::file));
        remaining = files.stream()
                .filter(file -> !pruned.get(file.file()).kept().isEmpty())
                .map(file -> pruned.get(file.file())
                        .remaining(
                                byFile.containsKey(file.file())
                                        ? PageSizes.refine(file, byFile.get(file.file()))
                                        : file))
                .toList();
    }

    /** Cuts each split into so many pieces. */
    synchronized void divide(Tuning tuning, List<Integer> pieces) {
        List<List<RowRange>> splits = splits(tuning);
        List<List<RowRange>> finer = new ArrayList<>();
        for (int split = 0; split < splits.size(); split++) {
            finer.addAll(Splits.divide(splits.get(split), pieces.get(split)));
        }
        divided.put(tuning.cores(), finer);
        layouts.clear();
    }

    /** The rows that each task reads, by their numbers in the files. */
    List<List<RowRange>> inFiles(Tuning tuning) {
        return layout(tuning).inFiles();
    }

    List<Long> ids(Tuning tuning) {
        return inFiles(tuning).stream()
                .map(split -> split.stream()
                        .map(range -> range.file().path() + " " + range.file().occurrence() + " " + range.fromRow()
                                + " " + range.toRow())
                        .collect(Collectors.joining("\n")))
                .map(text -> ByteBuffer.wrap(DigestUtils.sha256(text)).getLong())
                .toList();
    }

    List<Volume> sizes(Tuning tuning) {
        return layout(tuning).sizes();
    }

    private synchronized Layout layout(Tuning tuning) {
        return layouts.computeIfAbsent(tuning, any -> {
            List<List<RowRange>> splits = splits(tuning);
            return new Layout(inFiles(splits), sizes(splits));
        });
    }

    private List<List<RowRange>> inFiles(List<List<RowRange>> splits) {
        return splits.stream()
                .map(split -> split.stream()
                        .flatMap(range -> pruned.get(range.file()).inFile(range).stream())
                        .toList())
                .toList();
    }

    private List<Volume> sizes(List<List<RowRange>> splits) {
        Map<InputFile, FileRows> byFile = new HashMap<>();
        remaining.forEach(file -> byFile.put(file.file(), file));
        return splits.stream()
                .map(split -> split.stream()
                        .map(range -> new Volume(
                                (double) range.rows(), byFile.get(range.file()).bytes(range)))
                        .reduce(Volume.NONE, Volume::plus))
                .toList();
    }

    synchronized long rows() {
        return remaining.stream().mapToLong(FileRows::rows).sum();
    }

    /**
     * Cuts the remaining rows into even splits. They are grouped by host, unless the row order must be fixed: a file's
     * hosts may change between two evaluations of a query.
     */
    private synchronized List<List<RowRange>> splits(Tuning tuning) {
        if (divided.containsKey(tuning.cores())) {
            return divided.get(tuning.cores());
        }
        List<FileRows> parts = tuning.wholeRowGroups() ? inRowGroups() : remaining;
        return Splits.even(
                tuning.fixedOrder() ? parts : listing.byHost(parts),
                tasks(tuning),
                new CutCost(
                        tuning.wholeRowGroups() ? CutCost.INSTEAD_OF_COPYING : sharedPart,
                        tuning.cores(),
                        tuning.workers()));
    }

    /** The remaining rows with their measured sizes, but not cut more finely than into row groups. */
    private List<FileRows> inRowGroups() {
        Map<InputFile, FileRows> byFooter = new HashMap<>();
        files.forEach(file -> byFooter.put(file.file(), pruned.get(file.file()).remaining(file)));
        return remaining.stream()
                .map(file -> file.inParts(byFooter.get(file.file()).rowGroupRows()))
                .toList();
    }

    private int tasks(Tuning tuning) {
        long rows = rows();
        long bytes = remaining.stream()
                .flatMapToLong(file -> Arrays.stream(file.rowGroupBytes()))
                .sum();
        long largestGroupRows = files.stream()
                .flatMapToLong(file -> Arrays.stream(file.rowGroupRows()))
                .max()
                .orElse(0);
        int forSlowRows = hasSlowRows && tuning.workers() > 1 ? ScanTasks.perCoreForSlowRows(rows, tuning) : 0;
        // All tasks within a giant row group may have to decompress the same giant pages, so the fewer the better.
        int fewestPerCore = largestGroupRows > rows / tuning.cores() || tuning.cores() > FEW_CORES
                ? 1
                : Math.max(MIN_TASKS_PER_CORE, forSlowRows);
        return ScanTasks.count(new Volume((double) rows, (double) bytes), fewestPerCore, tuning);
    }
}
