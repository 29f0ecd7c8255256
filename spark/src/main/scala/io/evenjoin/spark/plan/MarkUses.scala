package io.evenjoin.spark.plan

import java.util.IdentityHashMap
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, AttributeSet, SubExprUtils}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{EXCEPT, INTERSECT, OUTER_REFERENCE}
import org.apache.spark.sql.execution.datasources.LogicalRelation
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.types.DataType
import scala.collection.mutable

/**
 * One use of the operator with this number. No rule of Spark's moves anything through it. A cached query is still found by its plan.
 *
 * @param windowColumns how many columns the operator adds at the end of its input's, if it is a window
 */
private[plan] final case class Use(operator: Int, child: LogicalPlan, windowColumns: Int = 0) extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  /** Whether it is a window that Spark drops if only these columns are read. */
  def isIdleFor(read: AttributeSet): Boolean = windowColumns > 0 && !output.takeRight(windowColumns).exists(read.contains)

  override lazy val references: AttributeSet = child.outputSet

  override def maxRows: Option[Long] = child.maxRows

  override def doCanonicalize(): LogicalPlan = child.canonicalized

  override protected def withNewChildInternal(newChild: LogicalPlan): Use = copy(child = newChild)
}

/**
 * Finds the operators that a query with a join has more than once, and whose result depends on the order of their rows: a
 * `first`, a window with ties, a limit, or a compared sum of doubles. It runs before the optimizer, which would prune and
 * filter each use in its own way. [[ComputeOnce]] takes the marks away again.
 */
object MarkUses extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!(LateJoins.mayJoin(plan) || plan.containsAnyPattern(INTERSECT, EXCEPT, OUTER_REFERENCE)) || plan.isStreaming) plan
    else if (plan.exists(_.isInstanceOf[Command])) plan.mapChildren(apply)
    // The plan of a cache comes here again when the cache is refreshed.
    else new Query(plan.transformUpWithSubqueries { case use: Use => use.child }).marked

  /** Whether a mark under the operator holds it up. The optimizer will then run again without the mark. */
  def areUnder(node: LogicalPlan): Boolean = node.exists(_.isInstanceOf[Use])

  private final class Query(plan: LogicalPlan) {
    private type Form = (LogicalPlan, Seq[DataType], Seq[Int])

    private val lineage: ColumnLineage = new ColumnLineage(plan)
    private val hasComparedSum: LogicalPlan => Boolean = ComparedSums.hasOne(plan)
    private val seen: mutable.Set[Form] = mutable.Set.empty
    private val numbers: mutable.Map[Form, Int] = mutable.Map.empty
    private val tables: IdentityHashMap[AnyRef, Int] = new IdentityHashMap

    def marked: LogicalPlan = {
      // A recursive query computes its operators anew in each round. Its class is not in every line of Spark.
      if (!lineage.nodes.exists(node => node.nodeName == "UnionLoop" || node.isInstanceOf[ComputedOnce])) visit(plan)
      if (numbers.isEmpty) plan
      else plan.transformUpWithSubqueries { case node => formOf(node).flatMap(numbers.get).fold(node)(Use(_, node, windowColumnsOf(node))) }
    }

    private def windowColumnsOf(node: LogicalPlan): Int = node match {
      case window: Window => window.windowExpressions.size
      case _ => 0
    }

    /** What is only under the uses of one operator is computed once with it. But a use may do without a window. */
    private def visit(node: LogicalPlan): Unit = (node, formOf(node)) match {
      case (_, Some(form)) if !seen.add(form) =>
        numbers.getOrElseUpdate(form, numbers.size): Unit
        if (node.isInstanceOf[Window]) node.children.foreach(visit)
      case (common: WithCTE, _) => visit(common.plan)
      case (table: CTERelationRef, _) => lineage.commonTables.get(table.cteId).foreach(visit)
      case _ => (node.children ++ node.subqueries).foreach(visit)
    }

    /** What all uses of such an operator have in common. None for any other, and for one that reads a column of an outer query. */
    private def formOf(node: LogicalPlan): Option[Form] =
      Some(node).filter(dependsOnOrder).map(inlined).filterNot(SubExprUtils.hasOuterReferences)
        .map(whole => (whole.canonicalized, whole.output.map(_.dataType), tablesOf(whole)))

    /** By identity, since two reads of one table are equal even if it has changed in between. */
    private def tablesOf(whole: LogicalPlan): Seq[Int] = whole.collectWithSubqueries[AnyRef] {
      case source: LogicalRelation => source.relation
      case source: DataSourceV2Relation => source.table
    }.map(tables.computeIfAbsent(_, _ => tables.size))

    private def dependsOnOrder(node: LogicalPlan): Boolean = node match {
      case unique: Deduplicate => !unique.outputSet.subsetOf(AttributeSet(unique.keys))
      case _ => TagPickedRows.picks(node) || hasComparedSum(node)
    }

    private def inlined(node: LogicalPlan): LogicalPlan = node.transformUpWithSubqueries {
      case common: WithCTE => common.plan
      case table: CTERelationRef if lineage.commonTables.contains(table.cteId) =>
        val rows = inlined(lineage.commonTables(table.cteId).child)
        Project(rows.output.zip(table.output).map { case (own, column) => Alias(own, column.name)(column.exprId) }, rows)
    }
  }
}
