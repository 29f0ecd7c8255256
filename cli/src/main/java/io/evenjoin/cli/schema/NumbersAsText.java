package io.evenjoin.cli.schema;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Between;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Greatest;
import org.apache.spark.sql.catalyst.expressions.Least;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.expressions.aggregate.Max;
import org.apache.spark.sql.catalyst.expressions.aggregate.MaxMinBy;
import org.apache.spark.sql.catalyst.expressions.aggregate.Min;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StructField;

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
            SortOrder.class);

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

    /** @param expression analysed, and not yet optimized */
    static void requireUnorderedIn(Expression expression) {
        List<Expression> operands = asJava(expression.children());
        if (expression instanceof Between between && between.lower().dataType().equals(DataTypes.StringType)) {
            requireUnmarked(between.input());
        } else if (expression instanceof MaxMinBy extreme) {
            requireUnmarked(extreme.orderingExpr());
        } else if (ORDERING.contains(expression.getClass())) {
            operands.forEach(NumbersAsText::requireUnmarked);
        }
        operands.forEach(NumbersAsText::requireUnorderedIn);
    }

    /** Text that is computed from such a column, as by {@code trim}, has the same order. */
    private static void requireUnmarked(Expression operand) {
        if (operand instanceof Attribute column && column.metadata().contains(MARK)) {
            throw new EvenJoinException(
                    ErrorCode.UNREADABLE_COLUMN,
                    "The column '" + column.name()
                            + "' looks like numbers or dates, but only text keeps all its values, and as text 10 is less than 9.",
                    "Give its type, as in --left-option 'schema=" + column.name()
                            + " DECIMAL(18, 2)', or STRING to order it as text. A placeholder needs nullValue=NA.");
        }
        if (operand.references().exists(column -> column.metadata().contains(MARK))
                && operand.dataType().equals(DataTypes.StringType)) {
            asJava(operand.children()).forEach(NumbersAsText::requireUnmarked);
        }
    }
}
