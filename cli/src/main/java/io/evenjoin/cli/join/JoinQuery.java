package io.evenjoin.cli.join;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.lit;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.write.FixedCondition;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.definition.OutputColumn;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;

/** Builds the DataFrame of a join definition, as a user would write it. Turns Spark's analysis errors into ours. */
final class JoinQuery {
    private final JoinDefinition definition;
    private final Dataset<Row> left;
    private final Dataset<Row> right;
    private final FixedCondition fixed;
    private final Dataset<Row> joined;

    JoinQuery(JoinDefinition definition, Dataset<Row> left, Dataset<Row> right) {
        this.definition = definition;
        this.left = left.as(ColumnNames.qualifier(Side.LEFT));
        this.right = right.as(ColumnNames.qualifier(Side.RIGHT));
        List<Column> columns = selection();
        Dataset<Row> join = join(keyCondition());
        fixed = definition
                .where()
                .map(where -> fix(join, where))
                .orElseGet(() -> new FixedCondition(join, Optional.empty()));
        joined = fixed.joined().select(columns.toArray(Column[]::new));
    }

    Dataset<Row> joined() {
        return joined;
    }

    /** The condition with the values of {@code now()} and the like, if it has any. */
    Optional<String> whereAsRun() {
        return fixed.asRun();
    }

    private static FixedCondition fix(Dataset<Row> join, String where) {
        if (FixedCondition.hasSubquery(join)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION,
                    "--where \"" + where + "\" has a subquery, and a join reads only its two tables.",
                    "Put its value into the condition, or write the join in Spark SQL.");
        }
        return FixedCondition.of(join, where);
    }

    private List<Column> selection() {
        return OutputColumn.of(definition, columns(Side.LEFT), columns(Side.RIGHT)).stream()
                .map(column -> column(column.side(), column.source()).as(column.name()))
                .toList();
    }

    private Column keyCondition() {
        Column onKeys = IntStream.range(0, definition.leftKeys().size())
                .mapToObj(this::equality)
                .reduce(Column::and)
                .orElseThrow();
        Column on = Stream.of(Side.values())
                .flatMap(side -> matchable(side).stream())
                .reduce(onKeys, Column::and);
        Placeholders.requireUsable(
                definition.neverMatch(),
                Stream.of(Side.values()).flatMap(side -> keys(side).stream()).toList());
        return on;
    }

    /** The key columns of the rows that could match. */
    Dataset<Row> matchableKeys(Side side) {
        List<Column> keys = keys(side).stream().map(KeyColumn::column).toList();
        Stream<Column> notNull =
                definition.nullsEqual() ? Stream.empty() : keys.stream().map(Column::isNotNull);
        return table(side)
                .where(Stream.concat(notNull, matchable(side).stream()).reduce(lit(true), Column::and))
                .select(keys.toArray(Column[]::new));
    }

    private Dataset<Row> table(Side side) {
        return side.of(left, right);
    }

    private List<KeyColumn> keys(Side side) {
        return definition.keys(side).stream()
                .map(name -> ColumnNames.require(name, side, columns(side)))
                .map(name -> new KeyColumn(
                        name,
                        column(side, name),
                        table(side).schema().apply(name).dataType()))
                .toList();
    }

    /** The conditions that a row must meet to match anything. The engine pads the other rows without shuffling them. */
    private List<Column> matchable(Side side) {
        return keys(side).stream()
                .flatMap(key -> Placeholders.excludedFrom(key, definition.neverMatch()))
                .toList();
    }

    private Column equality(int position) {
        KeyColumn leftKey = keys(Side.LEFT).get(position);
        KeyColumn rightKey = keys(Side.RIGHT).get(position);
        leftKey.requireComparableWith(rightKey);
        return definition.nullsEqual()
                ? leftKey.column().eqNullSafe(rightKey.column())
                : leftKey.column().equalTo(rightKey.column());
    }

    private Dataset<Row> join(Column on) {
        try {
            return left.join(
                    right,
                    definition.where().map(where -> on.and(expr(where))).orElse(on),
                    definition.how().toString());
        } catch (StackOverflowError tooDeep) {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION, "--where is nested too deeply.", "Simplify it.", tooDeep);
        } catch (Exception failure) {
            if (failure instanceof AnalysisException rejection) {
                throw definition
                        .where()
                        .map(where -> badCondition(where, rejection))
                        .orElseGet(() -> badKeys(rejection));
            }
            throw failure;
        }
    }

    private static EvenJoinException badKeys(AnalysisException rejection) {
        return new EvenJoinException(
                ErrorCode.INCOMPARABLE_KEYS,
                "Spark cannot compare the keys: " + JobFailures.gist(rejection),
                "Choose other keys, or convert one of them.",
                rejection);
    }

    private EvenJoinException badCondition(String where, AnalysisException rejection) {
        if (String.valueOf(rejection.getCondition()).startsWith("UNRESOLVED_COLUMN")) {
            String name = rejection.getMessageParameters().get("objectName").replace("`", "");
            List<String> known = Stream.of(Side.values())
                    .flatMap(side -> columns(side).stream()
                            .map(column -> name.contains(".") ? ColumnNames.qualifier(side) + "." + column : column))
                    .toList();
            return new EvenJoinException(
                    ErrorCode.UNKNOWN_COLUMN,
                    "--where names '" + name + "', which is not a column.",
                    Suggestions.remedy(name, known),
                    rejection);
        }
        return new EvenJoinException(
                ErrorCode.BAD_CONDITION,
                "--where \"" + where + "\" cannot be used: " + JobFailures.gist(rejection),
                "Write a Spark SQL condition, such as \"left.a < right.b\". Odd names go in backticks.",
                rejection);
    }

    private List<String> columns(Side side) {
        return List.of(table(side).columns());
    }

    private static Column column(Side side, String name) {
        return col(ColumnNames.qualifier(side) + "." + ColumnNames.quoted(name));
    }
}
