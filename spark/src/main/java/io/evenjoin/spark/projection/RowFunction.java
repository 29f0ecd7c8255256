package io.evenjoin.spark.projection;

import io.evenjoin.spark.rows.Expressions;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BasePredicate;
import org.apache.spark.sql.catalyst.expressions.Expression;

/** What a projection, a filter, a lookup and a generator have in common: each gives a row new columns, any number of times. */
interface RowFunction extends Serializable {
    /** All that it evaluates. */
    List<Expression> expressions();

    /** The new columns. */
    List<Attribute> output();

    /** The old columns that it turns into nulls, so that a long value is not copied for each of many results. */
    default List<Attribute> unused() {
        return List.of();
    }

    /** Compiles it, with Spark's own code generation, for rows with the columns {@code input}. */
    Results open(List<Attribute> input, int taskIndex);

    /**
     * The values of the new columns. Each is valid until the next is asked for, and null means that there are no more.
     */
    interface Results {
        InternalRow first(InternalRow input);

        default InternalRow next() {
            return null;
        }
    }

    record Columns(List<Expression> expressions, List<Attribute> output) implements RowFunction {
        @Override
        public Results open(List<Attribute> input, int taskIndex) {
            return Expressions.projection(Expressions.bind(expressions, input), taskIndex)::apply;
        }
    }

    record Filter(Expression condition) implements RowFunction {
        @Override
        public List<Expression> expressions() {
            return List.of(condition);
        }

        @Override
        public List<Attribute> output() {
            return List.of();
        }

        @Override
        public Results open(List<Attribute> input, int taskIndex) {
            BasePredicate predicate = Expressions.predicate(Expressions.bind(condition, input), taskIndex);
            return row -> predicate.eval(row) ? row : null;
        }
    }
}
