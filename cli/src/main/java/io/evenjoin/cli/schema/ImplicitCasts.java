package io.evenjoin.cli.schema;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.UnresolvedFunction;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.ComplexTypeMergingExpression;
import org.apache.spark.sql.catalyst.expressions.CreateArray;
import org.apache.spark.sql.catalyst.expressions.CreateMap;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.ListQuery;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Predicate;
import org.apache.spark.sql.catalyst.parser.CatalystSqlParser;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.SetOperation;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** The casts that Spark adds to a query, where its operands have different types. */
final class ImplicitCasts {
    private static final int DIGITS_OF_A_DOUBLE = 15;

    private ImplicitCasts() {}

    static boolean isOne(Cast cast) {
        return cast.getTagValue(Cast.USER_SPECIFIED_CAST()).isEmpty() && !isCall(cast);
    }

    /** Only the query's text tells a call such as {@code int(x)} from a cast that Spark has added. */
    private static boolean isCall(Cast cast) {
        try {
            return new CatalystSqlParser()
                                    .parseExpression(cast.origin().context().fragment())
                            instanceof UnresolvedFunction call
                    && call.nameParts()
                            .last()
                            .equalsIgnoreCase(cast.dataType().sql().replaceFirst("\\(.*", ""));
        } catch (Exception noExpression) { // Scala throws checked exceptions without declaring them.
            return false;
        }
    }

    /** Spark compares a decimal with text as doubles, in which different ids of 20 digits are equal. */
    static void requireNoRoundingIn(Expression expression) {
        if (expression instanceof Predicate
                || expression instanceof ComplexTypeMergingExpression
                || expression instanceof CreateArray
                || expression instanceof CreateMap) {
            List<Expression> values = asJava(expression.children()).stream()
                    .flatMap(ImplicitCasts::valuesOf)
                    .toList();
            if (!(expression instanceof Predicate)
                    || values.stream().filter(value -> !isShortConstant(value)).count() > 1) {
                requireNoRounding(expression::sql, values.stream());
            }
        }
    }

    /** The same holds for the columns of a union, an intersection or a difference. */
    static void requireNoRoundingIn(LogicalPlan plan) {
        if (plan instanceof Union || plan instanceof SetOperation) {
            IntStream.range(0, plan.output().size())
                    .forEach(column -> requireNoRounding(
                            () -> "The " + plan.nodeName() + " of the column "
                                    + plan.output().apply(column).name(),
                            asJava(plan.children()).stream()
                                    .filter(Project.class::isInstance)
                                    .map(side -> side.expressions().apply(column))
                                    .map(value -> value instanceof Alias alias ? alias.child() : value)));
        }
    }

    private static void requireNoRounding(Supplier<String> operation, Stream<Expression> operands) {
        List<Cast> casts = operands.flatMap(ImplicitCasts::castsAt).toList();
        if (casts.stream().anyMatch(cast -> rounds(cast, ImplicitCasts::isLongDecimal))
                && casts.stream().anyMatch(cast -> rounds(cast, StringType.class::isInstance))) {
            throw new EvenJoinException(
                    ErrorCode.INCOMPARABLE_KEYS,
                    operation.get() + " would compare a decimal and text as doubles, which keep only 15 digits.",
                    "Cast one to the other's type. For a CSV or JSON, give the type, as in --option 'schema=id STRING'.");
        }
    }

    private static Stream<Expression> valuesOf(Expression operand) {
        return operand instanceof ListQuery subquery
                ? asJava(subquery.plan().expressions()).stream()
                        .map(column -> column instanceof Alias alias ? alias.child() : column)
                : Stream.of(operand);
    }

    private static Stream<Cast> castsAt(Expression operand) {
        return operand instanceof Cast cast ? Stream.concat(Stream.of(cast), castsAt(cast.child())) : Stream.empty();
    }

    private static boolean rounds(Cast cast, Function<DataType, Boolean> isWanted) {
        return madeDoubles(cast.child().dataType(), cast.dataType()).anyMatch(isWanted::apply) && isOne(cast);
    }

    /** The types that a cast turns into doubles, at any depth. */
    private static Stream<DataType> madeDoubles(DataType from, DataType to) {
        if (to instanceof DoubleType) {
            return Stream.of(from);
        }
        List<DataType> before = partsOf(from);
        List<DataType> after = partsOf(to);
        return IntStream.range(0, Math.min(before.size(), after.size()))
                .boxed()
                .flatMap(i -> madeDoubles(before.get(i), after.get(i)));
    }

    private static List<DataType> partsOf(DataType type) {
        if (type instanceof StructType struct) {
            return Stream.of(struct.fields()).map(StructField::dataType).toList();
        }
        if (type instanceof MapType map) {
            return List.of(map.keyType(), map.valueType());
        }
        return type instanceof ArrayType array ? List.of(array.elementType()) : List.of();
    }

    private static boolean isLongDecimal(DataType type) {
        return type instanceof DecimalType decimal && decimal.precision() > DIGITS_OF_A_DOUBLE;
    }

    /** A double keeps such text, so a comparison with it is right. A merged value would still be the rounded decimal. */
    private static boolean isShortConstant(Expression value) {
        return value instanceof Cast cast
                && cast.child() instanceof Literal text
                && String.valueOf(text.value()).length() <= DIGITS_OF_A_DOUBLE;
    }
}
