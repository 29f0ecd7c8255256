package io.evenjoin.spark.operator

import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/**
 * Marks the operators that a `LIMIT` or `show()` may stop early. Spark's join then never evaluates its condition on the
 * later pairs, while ours runs to its end first. A join is planned without sight of what lies above it, hence the mark.
 */
object EarlyStops extends Rule[LogicalPlan] {
  private val Limited = TreeNodeTag[Unit]("evenjoin.limited")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    plan.foreach {
      case limit: LocalLimit => mark(limit.child)
      case _ =>
    }
    plan
  }

  /** Looks below as well, since a join that is made later, from a subquery, has no mark of its own. */
  def lieAbove(plan: LogicalPlan): Boolean = plan.getTagValue(Limited).nonEmpty || streamedChildren(plan).exists(lieAbove)

  private def mark(plan: LogicalPlan): Unit = {
    plan.setTagValue(Limited, ())
    streamedChildren(plan).foreach(mark)
  }

  /** Those whose rows it may pass on as they come. Any join may turn out to be a broadcast one, which does so. */
  private def streamedChildren(plan: LogicalPlan): Seq[LogicalPlan] = plan match {
    case _: Project | _: Filter | _: Join | _: Union | _: Generate | _: Offset | _: Sample => plan.children
    case _ => Nil
  }
}
