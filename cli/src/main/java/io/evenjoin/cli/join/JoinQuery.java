package io.evenjoin.cli.join;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;

import io.evenjoin.cli.schema.EmptyColumns;
import io.evenjoin.cli.schema.NumbersAsText;
import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.write.FixedQuery;
import io.evenjoin.storage.definition.AsOfCondition;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.definition.OutputColumn;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StructField;

/** Builds the DataFrame of a join definition, as a user would write it. Turns Spark's analysis errors into ours. */
final class JoinQuery {
    private final JoinDefinition definition;
    private final Dataset<Row> left;
    private final Dataset<Row> right;
    private final List<OutputColumn> selection;
    private final FixedQuery fixed;

    /** @param constants follow the selected columns */
    JoinQuery(JoinDefinition definition, Dataset<Row> left, Dataset<Row> right, List<Column> constants) {
        this.definition = definition;
        this.left = filtered(left, Side.LEFT);
        this.right = filtered(right, Side.RIGHT);
        selection = OutputColumn.of(definition, columns(Side.LEFT), columns(Side.RIGHT));
        Column onKeys = keyCondition();
        Dataset<Row> join =
                join(definition.asOf().map(asOf -> comparison(asOf).and(onKeys)).orElse(onKeys));
        Dataset<Row> query =
                join.select(Stream.concat(selection.stream().map(column -> selected(column, join)), constants.stream())
                        .toArray(Column[]::new));
        UnreadableColumns.requireNoneIn(query.queryExecution().analyzed());
        fixed = new FixedQuery(query, definition.asOf().isPresent());
    }

    Dataset<Row> joined() {
        return fixed.joined();
    }

    List<String> selectedNames() {
        return selection.stream().map(OutputColumn::name).toList();
    }

    boolean computesColumns() {
        return selection.stream().anyMatch(OutputColumn.Computed.class::isInstance);
    }

    /** The options that call {@code now()} or the like, with each call replaced by its value in this run. */
    Map<String, String> optionsAsRun() {
        return definition.optionsAsRun(
                definition.where().map(fixed::where),
                Both.of(side -> definition.filters().on(side).map(filter -> fixed.filter(side, filter))),
                definition.select().stream().map(this::itemAsRun).toList());
    }

    private String itemAsRun(String item) {
        return OutputColumn.Computed.parse(item)
                .filter(selection::contains)
                .flatMap(column -> Optional.of(fixed.column(selection.indexOf(column), column.expression()))
                        .filter(asRun -> !asRun.equals(column.expression()))
                        .map(asRun -> new OutputColumn.Computed(asRun, column.name()).item()))
                .orElse(item);
    }

    private Dataset<Row> filtered(Dataset<Row> table, Side side) {
        Dataset<Row> named = table.as(ColumnNames.qualifier(side));
        return definition
                .filters()
                .on(side)
                .map(filter ->
                        analysed("--" + JoinDefinition.filterOption(side), filter, Map.of(side, named), named::where))
                .orElse(named);
    }

    private Column selected(OutputColumn column, Dataset<Row> join) {
        if (column instanceof OutputColumn.Plain plain) {
            return unmarked(
                    column(plain.side(), plain.source()),
                    table(plain.side()).schema().apply(plain.source()),
                    plain.name());
        }
        String expression = ((OutputColumn.Computed) column).expression();
        Dataset<Row> alone = analysed("--select", expression, tables(), value -> join.select(value.as(column.name())));
        if (!FixedQuery.isProjectedJoin(alone) || alone.columns().length != 1) {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION,
                    "--select \"" + expression + "\" is not one value for each row.",
                    "Write an aggregate, a window or a generator in Spark SQL.");
        }
        DataType type = alone.schema().fields()[0].dataType();
        if (type instanceof NullType || !new ParquetFileFormat().supportDataType(type)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION,
                    "--select \"" + expression + "\" has the type " + type.sql() + ", which Parquet lacks.",
                    "Cast it to another type.");
        }
        return unmarked(FixedQuery.parsed(expression, left), alone.schema().fields()[0], column.name());
    }

    /** Spark copies the marks of inferred text to an alias and to a struct's field, and the result would store them. */
    private static Column unmarked(Column value, StructField field, String name) {
        DataType type = NumbersAsText.withoutMarks(field.dataType());
        Column plain = type.equals(field.dataType()) ? value : value.cast(type);
        return NumbersAsText.isOne(field) || EmptyColumns.isOne(field)
                ? plain.as(name, Metadata.empty())
                : plain.as(name);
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

    private Column comparison(AsOfCondition asOf) {
        if (!FixedQuery.canBeAsOf(analysed("--asof", asOf.toString(), tables(), on -> left.join(right, on)))) {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION,
                    "--asof \"" + asOf + "\" compares values that are not times or numbers, or both text or binary.",
                    "Choose other columns, or convert these.");
        }
        return FixedQuery.parsed(asOf.toString(), left);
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
                .map(name -> {
                    StructField field = table(side).schema().apply(name);
                    UnreadableColumns.requireReadable(field.metadata());
                    return new KeyColumn(name, column(side, name), field.dataType());
                })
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
        if (EmptyColumns.isOne(left.schema().apply(leftKey.name()))) {
            leftKey = leftKey.withTypeOf(rightKey);
        } else if (EmptyColumns.isOne(right.schema().apply(rightKey.name()))) {
            rightKey = rightKey.withTypeOf(leftKey);
        }
        leftKey.requireComparableWith(rightKey);
        Column one = leftKey.comparedWith(rightKey);
        Column other = rightKey.comparedWith(leftKey);
        return definition.nullsEqual() ? one.eqNullSafe(other) : one.equalTo(other);
    }

    private Dataset<Row> join(Column on) {
        try {
            return definition
                    .where()
                    .map(where -> analysed(
                            "--where",
                            where,
                            tables(),
                            rest -> left.join(
                                    right, on.and(rest), definition.how().toString())))
                    .orElseGet(() -> left.join(right, on, definition.how().toString()));
        } catch (Exception failure) {
            if (failure instanceof AnalysisException rejection) {
                throw badKeys(rejection);
            }
            throw failure;
        }
    }

    /** Has Spark analyse a query with the expression of an option, which may read these tables. */
    private static Dataset<Row> analysed(
            String option, String text, Map<Side, Dataset<Row>> tables, Function<Column, Dataset<Row>> with) {
        Dataset<Row> query;
        try {
            query = with.apply(
                    FixedQuery.parsed(text, tables.values().iterator().next()));
        } catch (StackOverflowError tooDeep) {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION, option + " is nested too deeply.", "Simplify it.", tooDeep);
        } catch (Exception failure) {
            if (failure instanceof AnalysisException rejection) {
                throw badExpression(option, text, tables, rejection);
            }
            throw failure;
        }
        if (FixedQuery.hasSubquery(query)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_CONDITION,
                    option + " \"" + text + "\" has a subquery, and a join reads only its two tables.",
                    "Put its value in its place, or write the join in Spark SQL.");
        }
        return query;
    }

    private static EvenJoinException badKeys(AnalysisException rejection) {
        return new EvenJoinException(
                ErrorCode.INCOMPARABLE_KEYS,
                "Spark cannot compare the keys: " + JobFailures.gist(rejection),
                "Choose other keys, or convert one of them.",
                rejection);
    }

    private static EvenJoinException badExpression(
            String option, String text, Map<Side, Dataset<Row>> tables, AnalysisException rejection) {
        if (String.valueOf(rejection.getCondition()).startsWith("UNRESOLVED_COLUMN")) {
            String name = rejection.getMessageParameters().get("objectName").replace("`", "");
            List<String> known = Stream.of(Side.values())
                    .filter(tables::containsKey)
                    .flatMap(side -> Stream.of(tables.get(side).columns())
                            .map(column -> name.contains(".") ? ColumnNames.qualifier(side) + "." + column : column))
                    .toList();
            return new EvenJoinException(
                    ErrorCode.UNKNOWN_COLUMN,
                    option + " names '" + name + "', which is not a column.",
                    Suggestions.remedy(name, known),
                    rejection);
        }
        return new EvenJoinException(
                ErrorCode.BAD_CONDITION,
                option + " \"" + text + "\" cannot be used: " + JobFailures.gist(rejection),
                "Write Spark SQL, such as \"left.a < right.b\". Odd names go in backticks.",
                rejection);
    }

    private Map<Side, Dataset<Row>> tables() {
        return Map.of(Side.LEFT, left, Side.RIGHT, right);
    }

    private List<String> columns(Side side) {
        return List.of(table(side).columns());
    }

    private static Column column(Side side, String name) {
        return col(ColumnNames.qualifier(side) + "." + ColumnNames.quoted(name));
    }
}
