package io.evenjoin.reference.verify;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import java.util.Optional;

/**
 * The column of {@code --indicator} belongs to neither side's hash, and enters a {@link Fingerprint} as signs: a row of
 * the left side alone counts negatively in the first sum, and one of the right side alone in the second. Each method
 * gives a factor to append to a product, or nothing if the result has no such column.
 */
record IndicatorColumn(Optional<String> column) {
    String signInResult(Side alone) {
        return column.map(name -> " * CASE %s WHEN 'both' THEN 1 WHEN '%s_only' THEN -1 WHEN '%s_only' THEN 1 END"
                        .formatted(
                                DuckDb.identifier(name),
                                ColumnNames.qualifier(alone),
                                ColumnNames.qualifier(alone.other())))
                .orElse("");
    }

    String signInReference(Side alone) {
        return column.map(name ->
                        " * if(\"%s\".\"#rows\" IS NULL, -1, 1)".formatted(ColumnNames.qualifier(alone.other())))
                .orElse("");
    }
}
