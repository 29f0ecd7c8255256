package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE, UNION, WINDOW}

/**
 * Finds a sum of doubles that a query with a join compares with another use of itself, and makes each use an
 * [[ExactAggregate]]. No order of fetches would be enough: uses that read other columns or groups have shuffles of their
 * own, and Spark may divide their rows among tasks in other ways.
 */
object MakeComparedSumsExact extends Rule[LogicalPlan] {

  /** What the uses of one sum have in common, whatever the optimizer has pruned or pushed into each. The names are of tables' columns. */
  private final case class Kind(function: Class[_], arguments: Set[String], groups: Set[String])

  override def apply(plan: LogicalPlan): LogicalPlan = {
    val compared = if (LateJoins.mayJoin(plan) && plan.containsAnyPattern(AGGREGATE, WINDOW)) new Query(plan).comparedSums else Set.empty[ExprId]
    if (compared.isEmpty) plan else plan.transformUpWithSubqueries { case node =>
      node.transformExpressions {
        case sum: AggregateExpression if compared(sum.resultId) =>
          ExactAggregate.of(sum.aggregateFunction).fold(sum)(exact => sum.copy(aggregateFunction = exact))
      }
    }
  }

  private final class Query(plan: LogicalPlan) {
    private val lineage = new ColumnLineage(plan)
    import lineage._

    /** Those that are compared, and the sums that they are computed from. */
    def comparedSums: Set[ExprId] = {
      // A common table that was not inlined has several uses.
      val uses = for {
        node <- nodes ++ commonTables.values.flatMap(_.collectWithSubqueries { case each => each })
        sum <- node.expressions.flatMap(_.collect { case each: AggregateExpression => each })
        exact <- ExactAggregate.of(sum.aggregateFunction)
      } yield (Kind(exact.function.getClass, columnsBehind(exact.children), columnsBehind(groupsOf(node))), sum)
      val compared = uses.groupBy(_._1).values.map(_.map(_._2)).filter(sums => sums.size > 1 && areCompared(sums.map(_.resultId).toSet))
      sumsBehind(compared.flatten.toSeq)
    }

    private def areCompared(sums: Set[ExprId]): Boolean =
      comparisons.exists(_.count(_.exists(sums)) > 1) || groupsOverUnions.exists(sums)

    /** For each comparison, the sums behind each of its columns and subqueries. */
    private lazy val comparisons: Seq[Seq[Set[ExprId]]] =
      nodes.flatMap(_.expressions).flatMap(_.collect { case test @ (_: BinaryComparison | _: In | _: InSubquery | _: ArrayContains) => test })
        .map(_.collect { case operand @ (_: Attribute | _: SubqueryExpression) => operand }.distinct)
        .filter(_.size > 1).map(_.map(operand => sumsBehind(Seq(operand))))

    private lazy val groupsOverUnions = sumsBehind(nodes.filter(_.containsPattern(UNION)).flatMap(groupsOf))

    private def sumsBehind(values: Seq[Expression]): Set[ExprId] = behind(values).collect { case sum: AggregateExpression => sum.resultId }.toSet
  }
}
