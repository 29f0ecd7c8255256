package io.evenjoin.cli.schema;

import java.util.Optional;
import org.apache.spark.sql.catalyst.analysis.CleanupAliases;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.optimizer.ComputeCurrentTime;
import org.apache.spark.sql.catalyst.optimizer.OptimizeOneRowRelationSubquery;
import org.apache.spark.sql.catalyst.optimizer.ReplaceExpressions;
import org.apache.spark.sql.catalyst.optimizer.RewriteWithExpression;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;

/** Computes the constants of a plan that is analysed, and not yet optimized. It reads no table. */
final class Constants {
    private Constants() {}

    /** Empty if the expression is no constant, is null, or fails. */
    static Optional<Object> valueOf(Expression expression) {
        try {
            return evaluable(expression).filter(Expression::foldable).map(constant -> constant.eval(null));
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            return Optional.empty();
        }
    }

    /**
     * A subquery, or a function such as {@code left} or {@code now}, has no value until these rules replace it. They take
     * only plans, so a filter carries the expression through them.
     */
    private static Optional<Expression> evaluable(Expression expression) {
        LogicalPlan plan = new Filter(expression, new OneRowRelation());
        plan = CleanupAliases.apply(OptimizeOneRowRelationSubquery.apply(plan));
        plan = RewriteWithExpression.apply(ComputeCurrentTime.apply(ReplaceExpressions.apply(plan)));
        return plan instanceof Filter carrier ? Optional.of(carrier.condition()) : Optional.empty();
    }
}
