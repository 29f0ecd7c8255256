package io.evenjoin.storage.scan;

import io.evenjoin.storage.scan.Splits.FileRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * A file without the row groups that a filter rules out. {@link Splits} divides the remaining rows as if they were the
 * whole file, so the tasks stay equal however the pruned rows are distributed.
 *
 * <pre>
 *   row groups     [ 0 ][ pruned ][ 2 ][ 3 ][ pruned ]
 *   remaining      [ 0 ][ 2 ][ 3 ]
 *   a task's       [      ]
 *   in the file    [   ]          [ ]
 * </pre>
 *
 * @param kept the runs of remaining row groups, in order
 */
public record PrunedFile(List<RowRange> kept) {
    public static PrunedFile of(FileRows file, IntPredicate isPruned) {
        List<RowRange> kept = new ArrayList<>();
        long[] groups = file.rowGroupRows();
        long fileRows = file.rows();
        long from = 0;
        long to = 0;
        for (int group = 0; group <= groups.length; group++) {
            if (group < groups.length && !isPruned.test(group)) {
                to += groups[group];
                continue;
            }
            if (from < to) {
                kept.add(new RowRange(file.file(), fileRows, from, to));
            }
            from = to = to + (group < groups.length ? groups[group] : 0);
        }
        return new PrunedFile(kept);
    }

    /** The remaining rows, in the same parts as {@code file} has them: row groups, or parts of row groups. */
    public FileRows remaining(FileRows file) {
        LongStream.Builder rows = LongStream.builder();
        LongStream.Builder bytes = LongStream.builder();
        long start = 0;
        for (int part = 0, run = 0; part < file.rowGroupRows().length; start += file.rowGroupRows()[part++]) {
            long end = start + file.rowGroupRows()[part];
            while (run < kept.size() && kept.get(run).toRow() <= start) {
                run++;
            }
            long left = 0;
            for (int next = run; next < kept.size() && kept.get(next).fromRow() < end; next++) {
                left += Math.min(end, kept.get(next).toRow())
                        - Math.max(start, kept.get(next).fromRow());
            }
            if (left > 0) {
                rows.add(left);
                bytes.add(Math.round((double) file.rowGroupBytes()[part] * ((double) left / (double) (end - start))));
            }
        }
        return new FileRows(file.file(), rows.build().toArray(), bytes.build().toArray());
    }

    /** Where some of the remaining rows are in the file. */
    public List<RowRange> inFile(RowRange remaining) {
        return RowRange.slice(kept, remaining.fromRow(), remaining.toRow());
    }
}
