package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.plans.logical.{LocalRelation, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation

/**
 * Finds the operators that a query may use twice, and whose result depends on the order of their rows: a sum of doubles,
 * `first`, `collect_list` or a window with ties, say. They and all operators under them are tagged for `FetchInOrder`.
 *
 * Two count as uses of one if they are of the same class and over the same tables, since the optimizer prunes and filters
 * each use by itself. A wrong suspicion costs only slower fetches.
 */
object TagOrderedFetches extends Rule[LogicalPlan] {
  private val Ordered = TreeNodeTag[Unit]("evenjoin.orderedFetches")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    val all = plan.collectWithSubqueries { case node => node }
    val sensitive = all.filter(TagSharedSides.dependsOnOrder)
    if (sensitive.size > 1 && all.exists(TagSharedSides.mayBecomeOurs))
      usesAmong(sensitive).flatten.foreach(_.foreach(_.setTagValue(Ordered, ())))
    plan
  }

  /** For each operator that may be among these more than once, its uses. */
  private[plan] def usesAmong(nodes: Seq[LogicalPlan]): Iterable[Seq[LogicalPlan]] =
    nodes.groupBy(node => (node.nodeName, node.collectLeaves().map(tableOf).toSet)).values.map { alike =>
      val lowest = alike.filter(countIn(_, alike) == 1)
      // One that is above all of those has no second use.
      alike.filter(countIn(_, lowest) < lowest.size)
    }

  /** None for an operator that Spark has added for the one above it, such as a sort. */
  def isTagged(operator: SparkPlan): Option[Boolean] = operator.logicalLink.map(hasTag)

  private def countIn(plan: LogicalPlan, nodes: Seq[LogicalPlan]): Int = plan.collect { case node if nodes.exists(_ eq node) => node }.size

  private def hasTag(node: LogicalPlan): Boolean = node match {
    case stage: LogicalQueryStage => hasTag(stage.logicalPlan)
    case _ => node.getTagValue(Ordered).nonEmpty
  }

  private def tableOf(leaf: LogicalPlan): Int = leaf match {
    case scan: DataSourceV2ScanRelation => scan.relation.semanticHash()
    // The optimizer has applied each use's projections and filters to its rows.
    case _: LocalRelation => 0
    case _ => leaf.semanticHash()
  }
}
