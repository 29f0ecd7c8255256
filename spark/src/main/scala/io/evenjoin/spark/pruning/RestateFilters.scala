package io.evenjoin.spark.pruning

import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, AttributeSet, EqualTo, Expression, ExprId, Greatest, InSubquery}
import org.apache.spark.sql.catalyst.expressions.aggregate.{Max, Min}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, Filter, Join, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{IN_SUBQUERY, JOIN}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation, TextBasedFileFormat}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, FileTable}
import org.apache.spark.sql.sources.CatalystScan

/**
 * Applies [[SafeFilters]] before Spark, Delta or Iceberg has chosen files by a filter. It takes queries without a join
 * too, since one may fill a cache, a checkpoint or an RDD that a join reads later.
 *
 * Spark derives further filters after this rule. So every condition is restated, and not only those on a table.
 *
 * @param isHeldUp whether a condition has yet to move down. It waits, since a column may turn into a computation that needs its guard.
 */
final class RestateFilters(isHeldUp: LogicalPlan => Boolean) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = withHiddenLists(plan).transformUp {
    case filter: Filter => filter.mapExpressions(condition => SafeFilters.withNullTests(condition, restate(condition, filter)))
    case join: Join => join.mapExpressions(restate(_, join))
    // Delta and Iceberg would answer these from their bounds.
    case total: Aggregate if total.groupingExpressions.isEmpty && !total.containsPattern(JOIN) =>
      total.transformExpressions {
        case bound @ (_: Max | _: Min)
            if SafeFilters.isFloating(bound.dataType) && bound.children.forall(SafeFilters.isColumn) &&
              bound.references.forall(mayHaveStatistics(_, total)) =>
          bound.mapChildren(SafeFilters.hidden)
      }
  }

  /** Spark turns `0 IN (SELECT x ...)` into a filter on x only after this rule, so the subquery itself hides x. */
  private def withHiddenLists(plan: LogicalPlan): LogicalPlan = plan.transformAllExpressionsWithPruning(_.containsPattern(IN_SUBQUERY)) {
    case among: InSubquery =>
      val list = among.query.plan
      val alreadyHidden = hiddenBy(list)
      val exposed = among.values.zip(list.output).collect {
        case (value, column) if !alreadyHidden.contains(column.exprId) && restate(EqualTo(column, value), list) != EqualTo(column, value) => column
      }
      val columns = list.output.map(column => if (exposed.contains(column)) Alias(SafeFilters.hidden(column), column.name)() else column)
      // A correlated condition may still need the bare columns. They follow those that are compared.
      val correlated = exposed.filter(column => among.query.joinCond.exists(_.references.contains(column)))
      if (exposed.isEmpty) among else among.copy(query = among.query.withNewPlan(Project(columns ++ correlated, list)))
  }

  /** Each pass of the optimizer may find another constant, and add a projection. No column may be hidden twice, or it would never end. */
  private def hiddenBy(list: LogicalPlan): Seq[ExprId] =
    list.expressions.collect { case alias: Alias if alias.child.isInstanceOf[Greatest] => alias.exprId } ++
      Seq(list).collect { case project: Project => hiddenBy(project.child) }.flatten

  private def restate(condition: Expression, node: LogicalPlan): Expression =
    if (isHeldUp(node)) condition else SafeFilters.restate(condition, mayHaveStatistics(_, node), coversNaN = false)

  /** A column that is not a table's own may be another name for any column below it. */
  private def mayHaveStatistics(column: Attribute, node: LogicalPlan): Boolean = {
    val tables = node.collectWithSubqueries { case table if table.children.isEmpty => table }
    tables.find(_.outputSet.contains(column)).fold(tables.exists(withStatistics(_).nonEmpty))(withStatistics(_).contains(column))
  }

  /** A database is not among these. It evaluates a filter itself, and needs it as it is. */
  private def withStatistics(table: LogicalPlan): AttributeSet = table match {
    case source: LogicalRelation =>
      source.relation match {
        case files: HadoopFsRelation if !files.fileFormat.isInstanceOf[TextBasedFileFormat] =>
          AttributeSet(source.output.filterNot(column => files.partitionSchema.exists(field => conf.resolver(field.name, column.name))))
        case _: CatalystScan => source.outputSet
        case _ => AttributeSet.empty
      }
    case source: DataSourceV2Relation
        if source.table.isInstanceOf[FileTable] || source.table.getClass.getName.startsWith("org.apache.iceberg.") =>
      source.outputSet
    case cache: InMemoryRelation => cache.outputSet
    case _ => AttributeSet.empty
  }
}
