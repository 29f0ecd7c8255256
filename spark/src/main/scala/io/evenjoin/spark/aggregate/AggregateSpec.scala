package io.evenjoin.spark.aggregate

import io.evenjoin.spark.packed.PackedRelation
import io.evenjoin.spark.plan.DeferredColumns
import io.evenjoin.spark.rows.Inlining
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project}
import org.apache.spark.sql.execution.datasources.LogicalRelation

/**
 * An aggregation to compute over some plan: its grouping expressions, its aggregates, and the
 * filters that come before them.
 */
private final case class AggregateSpec(
    groups: Seq[Expression],
    aggregates: Seq[BasicAggregate],
    filters: Seq[Expression] = Nil)
    extends PredicateHelper {

  /** The partial result without any pushdown: one buffer for each row. */
  def rowByRow(plan: LogicalPlan): PartialResult =
    PartialResult.of(
      filtered(plan),
      groups,
      aggregates.map(aggregate => PartialResult.WeightedBuffer(aggregate.initialBuffer, Literal(1L))))

  /**
   * Pushes the aggregation through projections and filters into a join or a packed result, or
   * returns None if it cannot.
   */
  def pushedDown(plan: LogicalPlan): Option[PartialResult] = plan match {
    case _ if !plan.expressions.forall(AggregateSpec.canMove) => None
    case project: Project => under(project).flatMap(_.pushedDown(project.child))
    case Filter(condition, child) =>
      copy(filters = splitConjunctivePredicates(condition) ++ filters).pushedDown(child)
    case join: Join => join match {
      case DeferredColumns(columns, below) => pushedDown(Project(columns, below))
      case _ => AggregateOverJoin.of(this, join).flatMap(_.partialResult)
    }
    case table: LogicalRelation => ofPacked(table)
    case _ => None
  }

  /** The same in terms of the projection's input. */
  def under(project: Project): Option[AggregateSpec] =
    Inlining.of(project.projectList, groups ++ aggregates.map(_.argument) ++ filters).map(map)

  def filtered(plan: LogicalPlan): LogicalPlan = filters.reduceOption(And).fold(plan)(Filter(_, plan))

  def map(change: Expression => Expression): AggregateSpec =
    copy(groups.map(change), aggregates.map(_.map(change)), filters.map(change))

  private def ofPacked(table: LogicalRelation): Option[PartialResult] = table.relation match {
    case packed: PackedRelation =>
      val (products, checks) = packed.productsToAggregate(table.output, filters)
      copy(filters = checks).pushedDown(products).map(ofFlatRows(packed, table.output).union)
    case _ => None
  }

  /** Their columns get ids of their own, since Spark may narrow a struct in only one branch of the union. */
  private def ofFlatRows(packed: PackedRelation, columns: Seq[Attribute]): PartialResult = {
    val ids = columns.map(_.exprId -> NamedExpression.newExprId).toMap
    def renamed(column: Attribute) = column.withExprId(ids(column.exprId))
    val spec = map(_.transformUp { case column: Attribute => renamed(column) })
    spec.copy(filters = Nil).rowByRow(packed.flatRows(columns.map(renamed), spec.filters))
  }
}

private object AggregateSpec {

  /** Whether the expression has the same value wherever, and however often, it is evaluated. */
  def canMove(expression: Expression): Boolean = expression.deterministic && !expression.exists {
    case _: PlanExpression[_] | _: OuterReference => true
    case _ => false
  }
}
