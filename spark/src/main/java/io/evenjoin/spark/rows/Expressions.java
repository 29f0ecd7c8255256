package io.evenjoin.spark.rows;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BasePredicate;
import org.apache.spark.sql.catalyst.expressions.BindReferences;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Predicate$;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.package$;
import org.apache.spark.sql.types.DataType;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Catalyst's expressions and Scala's sequences, as Java can use them. */
public final class Expressions {
    private Expressions() {}

    public static <T> Seq<T> seq(List<? extends T> list) {
        return CollectionConverters.<T>asScala(new ArrayList<>(list)).toList();
    }

    /** Returns a copy, which unlike a view can be serialised. */
    public static <T> List<T> list(scala.collection.Seq<T> seq) {
        return List.copyOf(CollectionConverters.asJava(seq));
    }

    /** Binds with every column nullable, because we pad rows, and read past filters that would only drop null keys. */
    public static Expression bind(Expression expression, List<Attribute> input) {
        List<Attribute> nullable =
                input.stream().map(column -> column.withNullability(true)).toList();
        return BindReferences.bindReference(expression, package$.MODULE$.AttributeSeq(seq(nullable)), false);
    }

    public static List<Expression> bind(List<? extends Expression> expressions, List<Attribute> input) {
        return expressions.stream().map(expression -> bind(expression, input)).toList();
    }

    public static boolean callsUdf(Expression expression) {
        return expression.exists(UserDefinedExpression.class::isInstance);
    }

    /** A cast that no time zone affects. */
    public static Expression cast(Expression value, DataType type) {
        return new Cast(value, type, Option.empty());
    }

    public static UnsafeProjection projection(List<? extends Expression> bound) {
        return projection(bound, TaskContext.getPartitionId());
    }

    /** @param partitionIndex seeds the expressions that are not deterministic */
    public static UnsafeProjection projection(List<? extends Expression> bound, int partitionIndex) {
        UnsafeProjection projection = UnsafeProjection.create(Expressions.<Expression>seq(bound));
        projection.initialize(partitionIndex);
        return projection;
    }

    /**
     * Spark would compute the common subexpressions of a predicate first, ahead of the conjuncts that guard them, which
     * its own joins do not. It leaves those in a branch of an IF alone.
     */
    public static BasePredicate predicate(Expression bound, int partitionIndex) {
        BasePredicate predicate =
                Predicate$.MODULE$.create(new If(Literal.TrueLiteral(), bound, Literal.FalseLiteral()));
        predicate.initialize(partitionIndex);
        return predicate;
    }
}
