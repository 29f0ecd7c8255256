package io.evenjoin.storage.scan;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts a table into tasks of equal numbers of rows, however its files and row groups are sized. Starting inside a row
 * group costs a page of each column, so a cut moves to the edge of one if that is near.
 *
 * <pre>
 *   files        [ a                              ][b][ c              ]
 *   row groups   [                                ][ ][    ][    ][    ]
 *   tasks        [ 0          ][ 1          ][ 2           ][ 3        ]
 * </pre>
 */
public final class Splits {
    /** A cut moves by at most a task's rows divided by this. */
    private static final int NEAR = 16;

    private Splits() {}

    public record FileRows(InputFile file, long[] rowGroupRows) implements Serializable {
        public long rows() {
            return Arrays.stream(rowGroupRows).sum();
        }
    }

    /** Each task's slices. There are fewer tasks only if there are fewer rows. */
    public static List<List<Slice>> even(List<FileRows> files, int tasks) {
        long[] edges = rowGroupEdges(files);
        long rows = edges[edges.length - 1];
        int count = (int) Math.min(tasks, rows);
        List<List<Slice>> splits = new ArrayList<>();
        int fileIndex = 0;
        long fileStart = 0;
        long position = 0;
        for (int task = 1; task <= count; task++) {
            long end = nearEdge(edges, rows / count * task + rows % count * task / count, rows / count / NEAR);
            List<Slice> slices = new ArrayList<>();
            while (position < end) {
                FileRows file = files.get(fileIndex);
                long fileEnd = fileStart + file.rows();
                long sliceEnd = Math.min(end, fileEnd);
                if (sliceEnd > position) {
                    slices.add(new Slice(file.file(), fileEnd - fileStart, position - fileStart, sliceEnd - fileStart));
                }
                position = sliceEnd;
                if (position == fileEnd) {
                    fileIndex++;
                    fileStart = fileEnd;
                }
            }
            splits.add(slices);
        }
        return splits;
    }

    /** The table's row number at which each row group starts, then its number of rows. */
    private static long[] rowGroupEdges(List<FileRows> files) {
        long[] rows = files.stream()
                .flatMapToLong(file -> Arrays.stream(file.rowGroupRows()))
                .toArray();
        long[] edges = new long[rows.length + 1];
        for (int group = 0; group < rows.length; group++) {
            edges[group + 1] = edges[group] + rows[group];
        }
        return edges;
    }

    private static long nearEdge(long[] edges, long row, long maxDistance) {
        int found = Arrays.binarySearch(edges, row);
        if (found >= 0) {
            return row;
        }
        long before = edges[-found - 2];
        long after = edges[-found - 1];
        long nearest = row - before <= after - row ? before : after;
        return Math.abs(nearest - row) <= maxDistance ? nearest : row;
    }
}
