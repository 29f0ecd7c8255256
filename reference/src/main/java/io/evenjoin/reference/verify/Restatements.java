package io.evenjoin.reference.verify;

import io.evenjoin.core.batch.Both;
import io.evenjoin.storage.definition.OutputColumn;
import java.util.List;
import java.util.Optional;

/**
 * What the user has said of a join's expressions, where the translation from Spark SQL does not suffice. All are in
 * DuckDB's SQL.
 *
 * @param ignored the names of columns that are not compared, such as random ones
 */
public record Restatements(
        Optional<String> where,
        Both<Optional<String>> filters,
        List<OutputColumn.Computed> columns,
        List<String> ignored) {
    boolean ignores(OutputColumn column) {
        return ignored.stream().anyMatch(column.name()::equalsIgnoreCase);
    }

    Optional<String> of(OutputColumn.Computed column) {
        return columns.stream()
                .filter(restated -> restated.name().equalsIgnoreCase(column.name()))
                .map(OutputColumn.Computed::expression)
                .findFirst();
    }
}
