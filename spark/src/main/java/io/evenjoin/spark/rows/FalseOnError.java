package io.evenjoin.spark.rows;

import java.util.function.Predicate;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.util.LongAccumulator;

/** A condition on pairs that is false where it throws, and counts those pairs. For use in one task. */
final class FalseOnError implements Predicate<InternalRow> {
    /**
     * Limits consecutive errors. An exception costs as much as a thousand pairs, too much for a condition that fails on
     * a whole hot key.
     */
    private static final int MAX_ERRORS_WITHOUT_MATCH = 100_000;

    private final Predicate<InternalRow> condition;
    private final LongAccumulator errors;
    private int errorsSinceMatch;

    FalseOnError(Predicate<InternalRow> condition, LongAccumulator errors) {
        this.condition = condition;
        this.errors = errors;
    }

    @Override
    public boolean test(InternalRow pair) {
        try {
            boolean matches = condition.test(pair);
            errorsSinceMatch = matches ? 0 : errorsSinceMatch;
            return matches;
        } catch (Exception error) {
            if (++errorsSinceMatch > MAX_ERRORS_WITHOUT_MATCH) {
                throw error;
            }
            errors.add(1L);
            return false;
        }
    }
}
