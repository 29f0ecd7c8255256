package io.evenjoin.storage.scan;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.lang3.Validate;
import org.apache.parquet.format.RowGroup;

/** The rows {@code [fromRow, toRow)} of a file that had {@code fileRows} rows when the scan was planned. */
public record RowRange(InputFile file, long fileRows, long fromRow, long toRow) implements Serializable {
    public RowRange {
        Validate.isTrue(
                0 <= fromRow && fromRow <= toRow && toRow <= fileRows,
                "Invalid rows [%d, %d) of %d",
                fromRow,
                toRow,
                fileRows);
    }

    /** The rows {@code [from, to)} of those that the ranges have, one after another. */
    static List<RowRange> slice(List<RowRange> ranges, long from, long to) {
        List<RowRange> slice = new ArrayList<>();
        long before = 0;
        for (RowRange range : ranges) {
            long first = Math.max(0, from - before);
            long end = Math.min(range.rows(), to - before);
            if (first < end) {
                slice.add(new RowRange(range.file, range.fileRows, range.fromRow + first, range.fromRow + end));
            }
            before += range.rows();
        }
        return slice;
    }

    /** Those of its file's row groups that hold some of its rows. */
    List<RowGroup> groupsAmong(List<RowGroup> all) {
        List<RowGroup> own = new ArrayList<>();
        long end = 0;
        for (RowGroup group : all) {
            long start = end;
            end += group.getNum_rows();
            if (Math.max(start, fromRow) < Math.min(end, toRow)) {
                own.add(group);
            }
        }
        return own;
    }

    public long rows() {
        return toRow - fromRow;
    }
}
