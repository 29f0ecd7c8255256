package io.evenjoin.storage.scan;

import io.evenjoin.core.key.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Picks some of a task's row groups for the profile: one out of each few neighbours, at a place that varies. A run of
 * equal keys is thus seen if it fills half of a task, whatever the files are sorted by. Large row groups are all read.
 */
public final class RowGroupSampler {
    private static final int MIN_GROUPS_READ = 4;
    private static final int MAX_NEIGHBOURS = 8;

    private RowGroupSampler() {}

    public static List<RowRange> of(List<RowRange> task, Function<InputFile, long[]> rowGroupRows) {
        List<RowRange> groups = new ArrayList<>();
        task.forEach(slice -> cutAtRowGroups(slice, rowGroupRows.apply(slice.file()), groups));
        long rows = task.stream().mapToLong(RowRange::rows).sum();
        long largest = groups.stream().mapToLong(RowRange::rows).max().orElse(1);
        int neighbours = (int) Math.max(1, Math.min(MAX_NEIGHBOURS, rows / largest / MIN_GROUPS_READ));
        List<RowRange> picked = new ArrayList<>();
        for (int first = 0; first < groups.size(); first += neighbours) {
            long draw = Key.mix(first + task.get(0).fromRow() + task.get(0).fileRows());
            picked.add(groups.get(first + Key.reduce(draw, Math.min(neighbours, groups.size() - first))));
        }
        return neighbours == 1 ? task : picked;
    }

    private static void cutAtRowGroups(RowRange slice, long[] rowGroupRows, List<RowRange> groups) {
        long start = 0;
        for (long rows : rowGroupRows) {
            long from = Math.max(start, slice.fromRow());
            long to = Math.min(start + rows, slice.toRow());
            if (from < to) {
                groups.add(new RowRange(slice.file(), slice.fileRows(), from, to));
            }
            start += rows;
        }
    }
}
