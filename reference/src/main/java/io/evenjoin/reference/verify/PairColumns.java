package io.evenjoin.reference.verify;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import java.util.Optional;

/**
 * Verifies the columns that belong to neither side's hash. They enter a {@link Fingerprint}'s two sums as further
 * factors, and each method gives the SQL to append to a product: for the left side that of the first sum, and for the
 * right the second's.
 *
 * @param indicator the column of {@code --indicator}: a left-only row counts negatively in the first sum, and a
 *     right-only row in the second
 * @param computed the columns that read both sides: each sum takes 24 other bits of their hash, which leaves room for
 *     2^40 rows
 */
record PairColumns(Optional<String> indicator, RowHash computed) {
    String factorsInResult(Side side) {
        String sign = indicator
                .map(name -> " * CASE %s WHEN 'both' THEN 1 WHEN '%s_only' THEN -1 WHEN '%s_only' THEN 1 END"
                        .formatted(
                                DuckDb.identifier(name),
                                ColumnNames.qualifier(side),
                                ColumnNames.qualifier(side.other())))
                .orElse("");
        return sign + factor(computed.ofResultRow(), side);
    }

    String factorsInReference(Side side) {
        String sign = indicator
                .map(name -> " * if(\"%s\".\"#rows\" IS NULL, -1, 1)".formatted(ColumnNames.qualifier(side.other())))
                .orElse("");
        return sign + factor(computed.ofInputRow(), side);
    }

    private String factor(String hash, Side side) {
        return computed.values().isEmpty()
                ? ""
                : " * (1 + (%s >> %d & 16777215))::HUGEINT".formatted(hash, side.of(0, 24));
    }
}
