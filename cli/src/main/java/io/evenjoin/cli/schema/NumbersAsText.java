package io.evenjoin.cli.schema;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.ArrayMax;
import org.apache.spark.sql.catalyst.expressions.ArrayMin;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Between;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Greatest;
import org.apache.spark.sql.catalyst.expressions.HigherOrderFunction;
import org.apache.spark.sql.catalyst.expressions.LambdaFunction;
import org.apache.spark.sql.catalyst.expressions.Least;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.NamedLambdaVariable;
import org.apache.spark.sql.catalyst.expressions.OuterReference;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.expressions.SortArray;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.expressions.WindowExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.Max;
import org.apache.spark.sql.catalyst.expressions.aggregate.MaxMinBy;
import org.apache.spark.sql.catalyst.expressions.aggregate.Min;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Expand;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Intersect;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * A column that was inferred as text, though a person would take it for numbers or dates. A query may copy it and test
 * it for equality, but not order it: as text, 10 is less than 9.
 */
public final class NumbersAsText {
    private static final String MARK = "evenjoin.numbersAsText";

    private static final Set<Class<?>> ORDERING = Set.of(
            LessThan.class,
            LessThanOrEqual.class,
            GreaterThan.class,
            GreaterThanOrEqual.class,
            Least.class,
            Greatest.class,
            Min.class,
            Max.class,
            ArrayMin.class,
            ArrayMax.class,
            SortArray.class,
            SortOrder.class);

    /** The name of the input's column, for each column that a query has computed from it as text. */
    private final Map<ExprId, String> sources = new HashMap<>();

    private NumbersAsText() {}

    public static StructField field(String name) {
        return new StructField(
                name,
                DataTypes.StringType,
                true,
                new MetadataBuilder().putBoolean(MARK, true).build());
    }

    /** A result must not store this mark, since Parquet declares its types. */
    public static boolean isOne(StructField field) {
        return field.metadata().contains(MARK);
    }

    /** @param operators all of one plan and its subqueries: analysed, and not yet optimized */
    static void requireUnorderedIn(List<LogicalPlan> operators) {
        NumbersAsText columns = new NumbersAsText();
        int known;
        do {
            known = columns.sources.size();
            operators.forEach(operator -> columns.follow(operator, operators));
        } while (columns.sources.size() > known);
        operators.forEach(operator -> asJava(operator.expressions()).forEach(columns::requireUnorderedIn));
    }

    private void follow(LogicalPlan operator, List<LogicalPlan> all) {
        asJava(operator.expressions()).forEach(this::followAliases);
        if (operator instanceof Union || operator instanceof Intersect) {
            asJava(operator.children()).forEach(branch -> followByPosition(asJava(branch.output()), operator));
        } else if (operator instanceof CTERelationRef use) {
            all.stream()
                    .filter(other -> other instanceof CTERelationDef definition && definition.id() == use.cteId())
                    .forEach(definition -> followByPosition(asJava(definition.output()), use));
        } else if (operator instanceof Expand expand) {
            asJava(expand.projections()).forEach(row -> followByPosition(asJava(row), expand));
        } else if (operator instanceof Generate generate) {
            asJava(generate.generatorOutput()).forEach(column -> note(column, (Expression) generate.generator()));
        }
    }

    private void followAliases(Expression expression) {
        if (expression instanceof Alias alias) {
            note(alias, alias.child());
        } else if (expression instanceof HigherOrderFunction call) {
            asJava(call.functions()).stream()
                    .flatMap(function -> asJava(((LambdaFunction) function).arguments()).stream())
                    .forEach(parameter -> asJava(call.arguments()).forEach(argument -> note(parameter, argument)));
        }
        asJava(expression.children()).forEach(this::followAliases);
    }

    private void followByPosition(List<? extends Expression> from, LogicalPlan to) {
        List<Expression> values = List.copyOf(from);
        List<Attribute> columns = List.copyOf(asJava(to.output()));
        for (int i = 0; i < columns.size(); i++) {
            note(columns.get(i), values.get(i));
        }
    }

    private void note(NamedExpression column, Expression value) {
        sourceOf(value).ifPresent(source -> sources.put(column.exprId(), source));
    }

    /** Text that is computed from such a column, as by {@code trim}, has the same order. */
    private Optional<String> sourceOf(Expression value) {
        Optional<String> source;
        if (value instanceof Attribute column) {
            source = column.metadata().contains(MARK)
                    ? Optional.of(column.name())
                    : Optional.ofNullable(sources.get(column.exprId()));
        } else if (value instanceof NamedLambdaVariable parameter) {
            source = Optional.ofNullable(sources.get(parameter.exprId()));
        } else {
            source = partsOf(value).stream()
                    .flatMap(part -> sourceOf(part).stream())
                    .findFirst();
        }
        return source.filter(any -> mayHoldText(value.dataType()));
    }

    private static boolean mayHoldText(DataType type) {
        return type instanceof StringType
                || type instanceof ArrayType
                || type instanceof MapType
                || type instanceof StructType;
    }

    private static List<? extends Expression> partsOf(Expression value) {
        if (value instanceof ScalarSubquery subquery) {
            return asJava(subquery.plan().output());
        }
        if (value instanceof WindowExpression window) {
            return List.of(window.windowFunction());
        }
        return value instanceof OuterReference outer ? List.of(outer.toAttribute()) : asJava(value.children());
    }

    private void requireUnorderedIn(Expression expression) {
        List<Expression> operands = asJava(expression.children());
        if (expression instanceof Between between && between.lower().dataType().equals(DataTypes.StringType)) {
            requireUnmarked(between.input());
        } else if (expression instanceof MaxMinBy extreme) {
            requireUnmarked(extreme.orderingExpr());
        } else if (ORDERING.contains(expression.getClass())) {
            operands.forEach(this::requireUnmarked);
        }
        operands.forEach(this::requireUnorderedIn);
    }

    private void requireUnmarked(Expression operand) {
        sourceOf(operand).ifPresent(column -> {
            throw new EvenJoinException(
                    ErrorCode.UNREADABLE_COLUMN,
                    "The column '" + column
                            + "' looks like numbers or dates, but only text keeps all its values, and as text 10 is less than 9.",
                    "Give its type, as in --left-option 'schema=" + column
                            + " DECIMAL(18, 2)', or STRING to order it as text. A placeholder needs nullValue=NA.");
        });
    }
}
