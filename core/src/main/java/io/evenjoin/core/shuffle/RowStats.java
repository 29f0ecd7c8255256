package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
import java.io.Serializable;

/**
 * The row count, size and checksum of some shuffled rows, which the sender and the receiver both compute. They disagree
 * if a rerun of the sender routed other rows than the run that the plan rests on.
 *
 * @param bytes the rows' size as a batch
 */
public record RowStats(long rows, long bytes, long checksum) implements Serializable {
    public static final RowStats NONE = new RowStats(0, 0, 0);

    /** Reads the statistics at this index of an array that has three words for each. */
    static RowStats in(long[] words, int index) {
        int at = index * MapReport.Sent.STATS_WORDS;
        return new RowStats(words[at], words[at + 1], words[at + 2]);
    }

    /** Returns the volume of that many result rows, at the mean width of each side that has any rows. */
    public static Volume output(Both<RowStats> sides, double rows) {
        Both<Double> widths = sides.map(side -> (double) side.bytes / (double) Math.max(1, side.rows));
        return new Volume(rows, rows * (widths.left() + widths.right()));
    }

    void addTo(long[] words, int index) {
        int at = index * MapReport.Sent.STATS_WORDS;
        words[at] += rows;
        words[at + 1] += bytes;
        words[at + 2] += checksum;
    }

    public Volume volume() {
        return new Volume((double) rows, (double) bytes);
    }

    public RowStats plus(RowStats other) {
        return new RowStats(rows + other.rows, bytes + other.bytes, checksum + other.checksum);
    }
}
