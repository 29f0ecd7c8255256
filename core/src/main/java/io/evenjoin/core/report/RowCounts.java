package io.evenjoin.core.report;

/** Rows scanned on each side, and result rows by the path that made them. Padding of any path counts as padding. */
public record RowCounts(long left, long right, long hotInBoth, long hotInOne, long cold, long padding) {
    public long result() {
        return Math.addExact(Math.addExact(hotInBoth, hotInOne), Math.addExact(cold, padding));
    }
}
