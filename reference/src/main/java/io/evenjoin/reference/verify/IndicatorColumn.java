package io.evenjoin.reference.verify;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import java.util.Optional;

/**
 * Verifies the column of {@code --indicator}. It belongs to neither side's hash, and enters a {@link Fingerprint} as
 * signs: a left-only row counts negatively in the first sum, and a right-only row in the second. Each method gives the
 * SQL of a factor to append to a product, or nothing if the result has no such column.
 */
record IndicatorColumn(Optional<String> column) {
    String signInResult(Side side) {
        return column.map(name -> " * CASE %s WHEN 'both' THEN 1 WHEN '%s_only' THEN -1 WHEN '%s_only' THEN 1 END"
                        .formatted(
                                DuckDb.identifier(name),
                                ColumnNames.qualifier(side),
                                ColumnNames.qualifier(side.other())))
                .orElse("");
    }

    String signInReference(Side side) {
        return column.map(
                        name -> " * if(\"%s\".\"#rows\" IS NULL, -1, 1)".formatted(ColumnNames.qualifier(side.other())))
                .orElse("");
    }
}
