package io.evenjoin.spark.projection;

import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.shim.BroadcastTable;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BasePredicate;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import scala.collection.Iterator;

/**
 * A broadcast hash join, against the hash table that Spark has built.
 *
 * @param type with the table on the right: inner, left, semi or anti
 * @param keys in the form in which the table has them
 * @param condition on a row and a row of the table
 * @param output the columns of the table that are used
 */
record Lookup(
        JoinType type,
        List<Expression> keys,
        Expression condition,
        BroadcastTable table,
        List<Attribute> tableColumns,
        List<Attribute> output)
        implements RowFunction {
    @Override
    public List<Expression> expressions() {
        return Stream.concat(keys.stream(), Stream.of(condition)).toList();
    }

    @Override
    public Results open(List<Attribute> input, int taskIndex) {
        return new Matches(input, taskIndex);
    }

    private final class Matches implements Results {
        private final Function<InternalRow, Iterator<InternalRow>> rowsByKey = table.open();
        private final InternalRow nulls = new GenericInternalRow(output.size());
        private final JoinedRow joined = new JoinedRow();

        /** If the table is empty, Spark evaluates no key, and so raises no key's error. We do the same. */
        private final boolean needsNoKey = type != JoinType.LEFT && table.isEmpty();

        private final UnsafeProjection keyOf;
        private final BasePredicate predicate;
        private final UnsafeProjection used;
        private Iterator<InternalRow> candidates;

        Matches(List<Attribute> input, int taskIndex) {
            List<Attribute> pair =
                    Stream.concat(input.stream(), tableColumns.stream()).toList();
            keyOf = Expressions.projection(Expressions.bind(keys, input), taskIndex);
            predicate = Expressions.predicate(Expressions.bind(condition, pair), taskIndex);
            used = Expressions.projection(Expressions.bind(output, tableColumns), taskIndex);
        }

        @Override
        public InternalRow first(InternalRow input) {
            UnsafeRow key = needsNoKey ? null : keyOf.apply(input);
            candidates = key == null || key.anyNull() ? null : rowsByKey.apply(key);
            joined.withLeft(input);
            InternalRow match = nextMatch();
            if (match == null) {
                return type == JoinType.LEFT || type == JoinType.ANTI ? nulls : null;
            }
            return type == JoinType.ANTI ? null : match;
        }

        @Override
        public InternalRow next() {
            return type.emitsPairs() ? nextMatch() : null;
        }

        private InternalRow nextMatch() {
            while (candidates != null && candidates.hasNext()) {
                InternalRow candidate = candidates.next();
                if (predicate.eval(joined.withRight(candidate))) {
                    return used.apply(candidate);
                }
            }
            return null;
        }
    }
}
