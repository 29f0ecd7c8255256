package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.commit.CipherKeys;
import io.evenjoin.storage.definition.AsOfCondition;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.definition.OutputColumn;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A join's condition, filters and columns in DuckDB's SQL, each checked against the inputs.
 *
 * @param hashes of the columns that one side decides alone
 * @param pairHash of the columns that read both sides
 * @param rightColumns in an as-of join, those that the result reads, with their types, in the table's order
 * @param translations the expressions that the user has not restated
 */
record ReferenceQuery(
        Optional<DuckDbExpression> condition,
        Both<Optional<DuckDbExpression>> filters,
        Map<Side, RowHash> hashes,
        RowHash pairHash,
        Map<String, String> rightColumns,
        List<Translation> translations) {
    /**
     * @param sides those that the expression can read
     * @param option of {@code verify}, with which the user can restate it
     */
    record Translation(DuckDbExpression expression, List<Side> sides, String option) {
        String query(Map<Side, ReferenceSide> tables) {
            return sides.stream()
                    .map(side -> tables.get(side).padding())
                    .collect(Collectors.joining(", ", "SELECT (" + expression.sql() + "\n) FROM ", ""));
        }

        /** DuckDB's plan of {@link #query}, which shows the casts that it adds. */
        JsonNode plan(DuckDb duckDb, Map<Side, ReferenceSide> tables) throws IOException, SQLException {
            return new ObjectMapper()
                    .readTree(duckDb.query("SELECT json_serialize_plan(" + DuckDb.literal(query(tables)) + ")")
                            .get(0)
                            .get(0));
        }
    }

    static ReferenceQuery of(
            DuckDb duckDb,
            JoinDefinition definition,
            Restatements restated,
            Map<Side, ReferenceSide> sides,
            List<OutputColumn> columns)
            throws SQLException {
        Both<String> tables = Both.of(side -> sides.get(side).view() + " " + identifier(ColumnNames.qualifier(side)));
        String both = tables.left() + ", " + tables.right();
        Optional<DuckDbExpression> condition = translated(definition.where(), restated.where());
        condition.ifPresent(where -> require(duckDb, where, both, "--where"));
        List<Translation> translations = new ArrayList<>();
        condition
                .filter(where -> restated.where().isEmpty())
                .ifPresent(where -> translations.add(new Translation(where, List.of(Side.values()), "--where")));
        Both<Optional<DuckDbExpression>> filters = Both.of(side ->
                translated(definition.filters().on(side), restated.filters().on(side)));
        for (Side side : Side.values()) {
            String option = "--" + JoinDefinition.filterOption(side);
            filters.on(side).ifPresent(filter -> require(duckDb, filter, tables.on(side), option));
            filters.on(side)
                    .filter(filter -> restated.filters().on(side).isEmpty())
                    .ifPresent(filter -> translations.add(new Translation(filter, List.of(side), option)));
        }

        Both<List<RowHash.Value>> oneSided = Both.of(side -> new ArrayList<>());
        List<RowHash.Value> ofPairs = new ArrayList<>();
        for (OutputColumn column :
                columns.stream().filter(each -> !restated.ignores(each)).toList()) {
            if (column instanceof OutputColumn.Plain plain) {
                DuckDbExpression source = new DuckDbExpression(identifier(plain.source()));
                oneSided.on(plain.side())
                        .add(RowHash.Value.copied(duckDb, plain.name(), source, tables.on(plain.side())));
            } else if (column instanceof OutputColumn.Computed computed) {
                DuckDbExpression value = translated(Optional.of(computed.expression()), restated.of(computed))
                        .orElseThrow()
                        .orNull();
                String option = "--select \"... AS " + computed.name() + "\"";
                require(duckDb, value, definition.how().hasRightColumns() ? both : tables.left(), option);
                Optional<Side> side = Stream.of(Side.values())
                        .filter(each -> problem(duckDb, value, tables.on(each)).isEmpty())
                        .findFirst();
                if (restated.of(computed).isEmpty()) {
                    translations.add(new Translation(value, side.map(List::of).orElse(List.of(Side.values())), option));
                }
                side.map(oneSided::on)
                        .orElse(ofPairs)
                        .add(RowHash.Value.computed(
                                duckDb,
                                computed.name(),
                                value,
                                side.map(tables::on).orElse(both)));
            }
        }
        Map<Side, RowHash> hashes = new EnumMap<>(Side.class);
        sides.keySet().forEach(side -> hashes.put(side, new RowHash(side.name(), oneSided.on(side))));
        return new ReferenceQuery(
                condition,
                filters,
                hashes,
                new RowHash("BOTH", ofPairs),
                definition.asOf().isPresent() ? rightColumns(duckDb, columns, restated, sides) : Map.of(),
                translations);
    }

    /** The right columns that break an as-of join's ties. Nested ones do not. */
    List<String> ties() {
        return rightColumns.keySet().stream()
                .filter(column -> !rightColumns.get(column).matches("(?s)(STRUCT|MAP|VARIANT).*|.*]"))
                .toList();
    }

    /** A computed column reads a right column if DuckDB rejects it without that one. */
    private static Map<String, String> rightColumns(
            DuckDb duckDb, List<OutputColumn> columns, Restatements restated, Map<Side, ReferenceSide> sides) {
        Map<String, String> read = new LinkedHashMap<>(sides.get(Side.RIGHT).types());
        read.keySet()
                .removeIf(name -> columns.stream().noneMatch(column -> {
                    if (column instanceof OutputColumn.Plain plain) {
                        return plain.side() == Side.RIGHT && plain.source().equalsIgnoreCase(name);
                    }
                    OutputColumn.Computed computed = (OutputColumn.Computed) column;
                    DuckDbExpression value = translated(Optional.of(computed.expression()), restated.of(computed))
                            .orElseThrow();
                    String without = "%s \"left\", (SELECT * RENAME (%s AS \"#hidden\") FROM %s) \"right\""
                            .formatted(
                                    sides.get(Side.LEFT).view(),
                                    identifier(name),
                                    sides.get(Side.RIGHT).view());
                    return !value.mentioned(List.of(name)).isEmpty()
                            && problem(duckDb, value, without).isPresent();
                }));
        return read;
    }

    /**
     * The columns of a side that are read after its rows have been grouped: by the condition, by a column of the pair,
     * or to find the nearest row.
     */
    List<String> readOnPairs(ReferenceSide side, Optional<AsOfCondition> asOf) {
        List<DuckDbExpression> expressions = new ArrayList<>(condition.stream().toList());
        pairHash.values().forEach(value -> expressions.add(value.expression()));
        Stream<String> ofAsOf = Stream.concat(
                asOf.stream()
                        .map(each -> ColumnNames.require(each.columns().on(side.side()), side.side(), side.columns())),
                side.side() == Side.RIGHT ? rightColumns.keySet().stream() : Stream.empty());
        return Stream.concat(expressions.stream().flatMap(each -> each.mentioned(side.columns()).stream()), ofAsOf)
                .distinct()
                .toList();
    }

    private static Optional<DuckDbExpression> translated(Optional<String> ofSpark, Optional<String> restated) {
        return restated.map(DuckDbExpression::ofDuckDb).or(() -> ofSpark.map(DuckDbExpression::ofSpark));
    }

    private static void require(DuckDb duckDb, DuckDbExpression expression, String tables, String option) {
        if (CipherKeys.areWithheldIn(expression.sql())) {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION,
                    "The manifest does not have the key or the salt in "
                            + expression.sql().strip() + ".",
                    "Restate it in DuckDB's SQL with `verify " + option + "`, or leave a column out with --ignore.");
        }
        problem(duckDb, expression, tables).ifPresent(rejection -> {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION,
                    "DuckDB does not understand " + expression.sql().strip() + ": " + DuckDb.reason(rejection),
                    "Restate it in DuckDB's SQL with `verify " + option + "`.",
                    rejection);
        });
    }

    private static Optional<SQLException> problem(DuckDb duckDb, DuckDbExpression expression, String tables) {
        try {
            expression.requireOnlyAValue(duckDb);
            duckDb.describe("SELECT (" + expression.sql() + "\n) FROM " + tables);
            return Optional.empty();
        } catch (SQLException rejection) {
            return Optional.of(rejection);
        }
    }
}
