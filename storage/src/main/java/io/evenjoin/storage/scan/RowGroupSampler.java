package io.evenjoin.storage.scan;

import io.evenjoin.core.key.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Samples a task's row groups for the key profile: one at a pseudo-random position out of every few consecutive ones.
 * So a run of equal keys that fills half of a task is seen, however the files are sorted. Large row groups are all
 * read.
 */
public final class RowGroupSampler {
    private static final int MIN_GROUPS_READ = 4;
    private static final int MAX_STRIDE = 8;

    private RowGroupSampler() {}

    public static List<RowRange> of(List<RowRange> task, Function<InputFile, long[]> rowGroupRows) {
        List<RowRange> groups = new ArrayList<>();
        task.forEach(range -> cutAtRowGroups(range, rowGroupRows.apply(range.file()), groups));
        long rows = task.stream().mapToLong(RowRange::rows).sum();
        long largest = groups.stream().mapToLong(RowRange::rows).max().orElse(1);
        int stride = (int) Math.max(1, Math.min(MAX_STRIDE, rows / largest / MIN_GROUPS_READ));
        List<RowRange> picked = new ArrayList<>();
        for (int first = 0; first < groups.size(); first += stride) {
            long draw = Key.mix(first + task.get(0).fromRow() + task.get(0).fileRows());
            picked.add(groups.get(first + Key.reduce(draw, Math.min(stride, groups.size() - first))));
        }
        return stride == 1 ? task : picked;
    }

    private static void cutAtRowGroups(RowRange range, long[] rowGroupRows, List<RowRange> groups) {
        long start = 0;
        for (long rows : rowGroupRows) {
            long from = Math.max(start, range.fromRow());
            long to = Math.min(start + rows, range.toRow());
            if (from < to) {
                groups.add(new RowRange(range.file(), range.fileRows(), from, to));
            }
            start += rows;
        }
    }
}
