package io.evenjoin.core.result;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import java.io.Serializable;
import java.util.List;

/**
 * Says for which rows a sink wants {@link StoredPairs}.
 *
 * @param sides those that may have partners. Rows that are all padded may be of either side.
 */
public record CopyPolicy(Mode mode, List<Side> sides, Test test) implements Serializable {
    public static final CopyPolicy NEVER = new CopyPolicy(Mode.NEVER, List.of(), (side, rows) -> false);

    /** Of fewer rows it is quicker to decode just those, and they would make small row groups. */
    private static final double MIN_SHARE = 0.2;

    /** Whether it pays to take so many of some stored rows straight from their column chunks. */
    public static boolean areEnough(double rows, double storedRows) {
        return rows >= MIN_SHARE * storedRows;
    }

    /** Whether it may want rows of this side with their partners, before any file is looked at. */
    public boolean allows(Side side) {
        return mode != Mode.NEVER && sides.contains(side);
    }

    public enum Mode {
        NEVER,
        /** Where that is expected to save time. */
        AUTO,
        /** Wherever it is possible, so that tests reach it with tiny tables. */
        ALWAYS
    }

    @FunctionalInterface
    public interface Test extends Serializable {
        /** Whether the sink would copy enough of these rows' columns. It may read a footer. */
        boolean wants(Side side, StoredRows rows);
    }
}
