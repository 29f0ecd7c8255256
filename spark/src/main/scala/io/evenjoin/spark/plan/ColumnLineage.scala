package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import scala.collection.mutable

/** Follows a query's values back to its tables, through subqueries and common tables. */
private[plan] final class ColumnLineage(plan: LogicalPlan) {
  val nodes: Seq[LogicalPlan] = plan.collectWithSubqueries { case node => node }
  val commonTables: Map[Long, CTERelationDef] = nodes.collect { case table: CTERelationDef => table.id -> table }.toMap
  private lazy val tableColumns = AttributeSet(nodes.filter(_.children.isEmpty).flatMap(_.output))
  private lazy val definitions = nodes.flatMap(definitionsIn).groupBy(_._1.exprId)

  /** The names of the tables' columns from which these are computed. */
  def columnsBehind(values: Seq[Expression]): Set[String] =
    behind(values).collect { case column: Attribute if tableColumns.contains(column) => column.name }.toSet

  /** All the expressions from which these are computed. */
  def behind(values: Seq[Expression]): Seq[Expression] = {
    val seen = mutable.Set.empty[ExprId]
    def from(value: Expression): Seq[Expression] = value +: (value match {
      case column: Attribute => if (seen.add(column.exprId)) definitions.getOrElse(column.exprId, Nil).map(_._2) else Nil
      case subquery: SubqueryExpression => subquery.plan.output
      case _ => value.children
    }).flatMap(from)
    values.flatMap(from)
  }

  def groupsOf(node: LogicalPlan): Seq[Expression] = node match {
    case aggregate: Aggregate => aggregate.groupingExpressions
    case window: Window => window.partitionSpec
    case _ => Nil
  }

  private def definitionsIn(node: LogicalPlan): Seq[(Attribute, Expression)] = node match {
    case _: Union => node.children.flatMap(child => node.output.zip(child.output))
    case expand: Expand => expand.projections.flatMap(row => expand.output.zip(row))
    case generate: Generate => generate.generatorOutput.map(_ -> generate.generator)
    case use: CTERelationRef => commonTables.get(use.cteId).toSeq.flatMap(table => use.output.zip(table.output))
    case _ => node.expressions.collect { case alias: Alias => alias.toAttribute -> alias.child }
  }
}
