package io.evenjoin.harness.faults.history;

/** A stretch of wall-clock time, in Unix milliseconds so that the records of several machines can be merged. */
public record Span(long startMillis, long endMillis) {
    public static Span since(long startMillis) {
        return new Span(startMillis, System.currentTimeMillis());
    }

    public boolean endsBefore(Span other) {
        return endMillis < other.startMillis;
    }

    public boolean overlaps(Span other) {
        return !endsBefore(other) && !other.endsBefore(this);
    }

    public boolean contains(long millis) {
        return startMillis <= millis && millis <= endMillis;
    }

    public double seconds() {
        return (endMillis - startMillis) / 1000.0;
    }
}
