package io.evenjoin.core.batch;

import java.io.Serializable;

/** An amount of rows and their size as column batches: the two measures in which load is bounded. */
public record Volume(double rows, double bytes) implements Serializable {
    public static final Volume NONE = new Volume(0, 0);
    public static final Volume UNLIMITED = new Volume(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

    public Volume plus(Volume other) {
        return new Volume(rows + other.rows, bytes + other.bytes);
    }

    public Volume minus(Volume other) {
        return new Volume(rows - other.rows, bytes - other.bytes);
    }

    public Volume times(double factor) {
        return new Volume(rows * factor, bytes * factor);
    }

    /** Returns what a filter has removed from these rows if it has kept so many, taking them to be equally wide. */
    public Volume without(double keptRows) {
        return keptRows >= rows ? NONE : new Volume(rows - keptRows, bytes * (rows - keptRows) / rows);
    }

    /** Returns the greater of the two in each measure. */
    public Volume atLeast(Volume other) {
        return new Volume(Math.max(rows, other.rows), Math.max(bytes, other.bytes));
    }

    public Volume atMost(Volume other) {
        return new Volume(Math.min(rows, other.rows), Math.min(bytes, other.bytes));
    }

    /** Divides each measure by the other's, or gives zero where that is zero. */
    public Volume inUnitsOf(Volume other) {
        return new Volume(other.rows == 0 ? 0 : rows / other.rows, other.bytes == 0 ? 0 : bytes / other.bytes);
    }

    /** Returns this divided by the other, in the measure where the quotient is greater. */
    public double over(Volume other) {
        return Math.max(rows / Math.max(1, other.rows), bytes / Math.max(1, other.bytes));
    }

    public boolean exceeds(Volume other) {
        return rows > other.rows || bytes > other.bytes;
    }
}
