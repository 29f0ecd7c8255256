package io.evenjoin.storage.scan;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Divides a table into tasks with equal numbers of rows, whatever the sizes of its files and row groups. A row that is
 * much wider than average counts as several, which adds tasks. Starting inside a row group costs a page of each column,
 * so a boundary moves to the edge of a row group if that is near, or if {@link CutCost} prefers whole row groups.
 *
 * <pre>
 *   files        [ a                              ][b][ c              ]
 *   row groups   [                                ][ ][    ][    ][    ]
 *   tasks        [ 0          ][ 1          ][ 2           ][ 3        ]
 * </pre>
 */
public final class Splits {
    /** A boundary moves by at most a task's rows divided by this. */
    private static final int MAX_SHIFT_DIVISOR = 16;

    /** Rows up to this multiple of the mean width count as one, because footers give widths only roughly. */
    private static final double ORDINARY_WIDTH = 1.25;

    private Splits() {}

    /** @param rowGroupBytes the size of the wanted columns as batches */
    public record FileRows(InputFile file, long[] rowGroupRows, long[] rowGroupBytes) implements Serializable {
        /** For a file whose rows are assumed to be equally wide. */
        public FileRows(InputFile file, long[] rowGroupRows) {
            this(file, rowGroupRows, new long[rowGroupRows.length]);
        }

        public double bytes(RowRange range) {
            double bytes = 0;
            long start = 0;
            for (int group = 0; group < rowGroupRows.length; start += rowGroupRows[group++]) {
                long rows = Math.min(start + rowGroupRows[group], range.toRow()) - Math.max(start, range.fromRow());
                bytes += rows > 0 ? (double) rowGroupBytes[group] * (double) rows / (double) rowGroupRows[group] : 0;
            }
            return bytes;
        }

        /** The same rows in other parts, which have these numbers of rows. */
        public FileRows inParts(long[] partRows) {
            long[] edges = edges(partRows);
            long all = rows();
            return new FileRows(
                    file,
                    partRows,
                    IntStream.range(0, partRows.length)
                            .mapToLong(part -> Math.round(bytes(new RowRange(file, all, edges[part], edges[part + 1]))))
                            .toArray());
        }

        public long rows() {
            return Arrays.stream(rowGroupRows).sum();
        }
    }

    /**
     * Orders the files so that those of one host are together, and a task of several files can read them all locally.
     * Each file goes to that of its hosts which has the fewest rows so far. Files without a host keep their order.
     */
    public static List<FileRows> byHost(List<FileRows> files, Function<RowRange, List<String>> hostsOf) {
        Map<String, List<FileRows>> filesByHost = new TreeMap<>();
        Map<String, Long> rowsByHost = new HashMap<>();
        for (FileRows file : files) {
            String host = hostsOf.apply(new RowRange(file.file(), file.rows(), 0, file.rows())).stream()
                    .min(Comparator.comparingLong(each -> rowsByHost.getOrDefault(each, 0L)))
                    .orElse("");
            filesByHost.computeIfAbsent(host, any -> new ArrayList<>()).add(file);
            rowsByHost.merge(host, file.rows(), Long::sum);
        }
        return filesByHost.values().stream().flatMap(List::stream).toList();
    }

    /** Returns each task's row ranges. There are fewer tasks than asked for only if there are fewer rows. */
    public static List<List<RowRange>> even(List<FileRows> files, int tasks) {
        return even(files, tasks, CutCost.NONE);
    }

    /** The same, but there may also be fewer tasks because there are fewer row groups. */
    public static List<List<RowRange>> even(List<FileRows> files, int tasks, CutCost cost) {
        List<List<RowRange>> splits = new ArrayList<>();
        int fileIndex = 0;
        long fileStart = 0;
        long position = 0;
        for (long end : cuts(files, tasks, cost)) {
            List<RowRange> ranges = new ArrayList<>();
            while (position < end) {
                FileRows file = files.get(fileIndex);
                long fileEnd = fileStart + file.rows();
                long rangeEnd = Math.min(end, fileEnd);
                if (rangeEnd > position) {
                    ranges.add(
                            new RowRange(file.file(), fileEnd - fileStart, position - fileStart, rangeEnd - fileStart));
                }
                position = rangeEnd;
                if (position == fileEnd) {
                    fileIndex++;
                    fileStart = fileEnd;
                }
            }
            splits.add(ranges);
        }
        return splits;
    }

    /** Cuts one task's ranges into pieces with equal numbers of rows. */
    public static List<List<RowRange>> divide(List<RowRange> split, int pieces) {
        long rows = split.stream().mapToLong(RowRange::rows).sum();
        return IntStream.range(0, pieces)
                .mapToObj(piece -> RowRange.slice(split, rows * piece / pieces, rows * (piece + 1) / pieces))
                .filter(piece -> !piece.isEmpty())
                .toList();
    }

    /** The table's row number at which each task ends. */
    private static long[] cuts(List<FileRows> files, int tasks, CutCost cost) {
        long[] rows = files.stream()
                .flatMapToLong(file -> Arrays.stream(file.rowGroupRows()))
                .toArray();
        long[] bytes = files.stream()
                .flatMapToLong(file -> Arrays.stream(file.rowGroupBytes()))
                .toArray();
        long[] edges = edges(rows);
        long allRows = edges[rows.length];
        double rowsPerByte = allRows
                / ORDINARY_WIDTH
                / Math.max(1, Arrays.stream(bytes).asDoubleStream().sum());
        long[] weights = edges(IntStream.range(0, rows.length)
                .mapToLong(group -> rows[group] == 0 ? 0 : Math.max(rows[group], (long) (bytes[group] * rowsPerByte)))
                .toArray());
        long weight = weights[rows.length];
        long count = Math.min(allRows, Math.round((double) tasks * (double) weight / (double) Math.max(1, allRows)));
        long[] even = LongStream.rangeClosed(1, count)
                .map(task -> nearEdge(
                        weights,
                        weight / count * task + weight % count * task / count,
                        weight / count / MAX_SHIFT_DIVISOR))
                .toArray();
        long[] whole = cutsAtEdges(weights, count);
        long cutWeight =
                Arrays.stream(even).map(cut -> sizeAround(weights, cut)).sum();
        return Arrays.stream(cost.prefersWholeGroups(whole, even.length, cutWeight) ? whole : even)
                .map(cut -> rowAt(cut, weights, edges))
                .filter(row -> row > 0)
                .distinct()
                .toArray();
    }

    /** Each task ends at the first edge after its share of what is left. So the larger tasks start first. */
    private static long[] cutsAtEdges(long[] edges, long tasks) {
        LongStream.Builder cuts = LongStream.builder();
        long end = edges[edges.length - 1];
        int edge = 0;
        for (long tasksLeft = tasks; edges[edge] < end; tasksLeft--) {
            long wanted = edges[edge] + Math.max(1, (end - edges[edge]) / Math.max(1, tasksLeft));
            while (edges[edge] < wanted) {
                edge++;
            }
            cuts.add(edges[edge]);
        }
        return cuts.build().toArray();
    }

    /** The prefix sums of the sizes, from zero to their total. */
    private static long[] edges(long[] sizes) {
        long[] edges = new long[sizes.length + 1];
        for (int group = 0; group < sizes.length; group++) {
            edges[group + 1] = edges[group] + sizes[group];
        }
        return edges;
    }

    private static long rowAt(long weight, long[] weights, long[] edges) {
        int found = Arrays.binarySearch(weights, weight);
        if (found >= 0) {
            return edges[found];
        }
        int group = -found - 2;
        double rowsEach = (double) (edges[group + 1] - edges[group]) / (double) (weights[group + 1] - weights[group]);
        return edges[group] + (long) ((double) (weight - weights[group]) * rowsEach);
    }

    /** The distance between the edges on either side of a cut, or zero if it lies on one. */
    private static long sizeAround(long[] edges, long cut) {
        int found = Arrays.binarySearch(edges, cut);
        return found >= 0 ? 0 : edges[-found - 1] - edges[-found - 2];
    }

    private static long nearEdge(long[] edges, long cut, long maxDistance) {
        int found = Arrays.binarySearch(edges, cut);
        if (found >= 0) {
            return cut;
        }
        long before = edges[-found - 2];
        long after = edges[-found - 1];
        long nearest = cut - before <= after - cut ? before : after;
        return Math.abs(nearest - cut) <= maxDistance ? nearest : cut;
    }
}
