package io.evenjoin.spark.aggregate

import io.evenjoin.spark.packed.PackedRelation
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project}
import org.apache.spark.sql.execution.datasources.LogicalRelation

/**
 * Some measures of each group, among those of a plan's rows that pass the filters.
 *
 * @param isOfSide whether it is about one side of a join, on the way to the user's question
 */
private final case class AggregateSpec(
    groups: Seq[Expression],
    measures: Seq[Measure],
    filters: Seq[Expression] = Nil,
    isOfSide: Boolean = false)
    extends PredicateHelper {

  /** The ordinary way: a part for each row. */
  def rowByRow(plan: LogicalPlan): PartialResult =
    PartialResult.of(filtered(plan), groups, measures.map(measure => PartialResult.Term(measure.ofOneRow, Literal(1L))))

  /** Parts for which no product is expanded, if the plan has one that can be avoided. */
  def withoutProducts(plan: LogicalPlan): Option[PartialResult] = plan match {
    case _ if !plan.expressions.forall(AggregateSpec.canMove) => None
    case project: Project => map(replaceAlias(_, getAliasMap(project))).withoutProducts(project.child)
    case Filter(condition, child) =>
      copy(filters = splitConjunctivePredicates(condition) ++ filters).withoutProducts(child)
    case join: Join => AggregateOverJoin.parts(this, join)
    case table: LogicalRelation => ofPacked(table)
    case _ => None
  }

  def filtered(plan: LogicalPlan): LogicalPlan = filters.reduceOption(And).fold(plan)(Filter(_, plan))

  def map(change: Expression => Expression): AggregateSpec =
    copy(groups.map(change), measures.map(_.map(change)), filters.map(change))

  private def ofPacked(table: LogicalRelation): Option[PartialResult] = table.relation match {
    case packed: PackedRelation =>
      val unfiltered = copy(filters = Nil)
      val flat = unfiltered.rowByRow(packed.flatRows(table.output, filters))
      unfiltered.withoutProducts(packed.products(table.output, filters)).map(flat.union)
    case _ => None
  }
}

private object AggregateSpec {

  /** Whether it means the same wherever, and however often, it is evaluated. */
  def canMove(expression: Expression): Boolean = expression.deterministic && !expression.exists {
    case _: PlanExpression[_] | _: OuterReference => true
    case _ => false
  }
}
