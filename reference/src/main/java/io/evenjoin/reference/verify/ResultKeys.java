package io.evenjoin.reference.verify;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.definition.OutputColumn;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the join key of a result's row, which decides its {@link KeyRange}.
 *
 * @param stored the type of each of the result's columns
 */
record ResultKeys(
        JoinDefinition definition,
        Map<Side, ReferenceSide> sides,
        List<OutputColumn> columns,
        Map<String, String> stored) {
    /** Within each of these groups of types, a cast gives back the value that the input had. */
    private static final List<String> ALIKE = List.of(
            "U?(TINYINT|SMALLINT|INTEGER|BIGINT)|DECIMAL\\(\\d+,\\d+\\)", "TIMESTAMP(_[MN]?S)?", "VARCHAR|JSON");

    /** Returns the SQL of each part of the key, in the type in which the two sides are compared. */
    List<String> as(List<String> keyTypes) {
        List<Side> needed = switch (definition.how()) {
            case INNER -> List.of(hasKey(Side.LEFT) ? Side.LEFT : Side.RIGHT);
            case LEFT, SEMI, ANTI -> List.of(Side.LEFT);
            case RIGHT -> List.of(Side.RIGHT);
            case FULL -> List.of(Side.values());
        };
        return IntStream.range(0, keyTypes.size())
                .mapToObj(part -> needed.stream()
                        .map(side -> "TRY_CAST("
                                + column(side, definition.keys(side).get(part)) + " AS " + keyTypes.get(part) + ")")
                        .collect(Collectors.joining(", ", "coalesce(", ")")))
                .toList();
    }

    private boolean hasKey(Side side) {
        return definition.keys(side).stream()
                .noneMatch(key -> copiesOf(side, key).isEmpty());
    }

    private String column(Side side, String key) {
        String name = copiesOf(side, key).stream()
                .findFirst()
                .orElseThrow(
                        () -> refusal("The result lacks the key column " + ColumnNames.qualifier(side) + "." + key));
        String inInput = sides.get(side).typeOf(key);
        String inResult = stored.get(name);
        if (!inInput.equals(inResult)
                && ALIKE.stream().noneMatch(types -> inInput.matches(types) && inResult.matches(types))) {
            throw refusal(
                    "The key column '" + key + "' is " + inInput + " in its input and " + inResult + " in the result");
        }
        return DuckDb.identifier(name);
    }

    private List<String> copiesOf(Side side, String key) {
        String source = ColumnNames.require(key, side, sides.get(side).columns());
        return columns.stream()
                .filter(column -> column instanceof OutputColumn.Plain plain
                        && plain.side() == side
                        && plain.source().equals(source))
                .map(OutputColumn::name)
                .toList();
    }

    static EvenJoinException refusal(String reason) {
        return new EvenJoinException(
                ErrorCode.BAD_OPTION, reason + ", so --key-range cannot select its rows.", "Verify the whole result.");
    }
}
