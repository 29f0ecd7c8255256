package io.evenjoin.spark.operator

import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, Sample, Sort}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/**
 * `randomSplit` runs its input once for each part, and needs the same rows in the same partitions each time. Ours depend
 * on where tasks ran, so some rows would be in two parts and others in none. A join is planned without sight of what
 * lies above it, and some joins are made only later, from subqueries; so this leaves a mark on the tables below.
 */
object RandomSplits extends Rule[LogicalPlan] {
  private val Split = TreeNodeTag[Unit]("evenjoin.split")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    plan.foreach {
      case sample: Sample if isSortedToSplit(sample.child) => sample.collectLeaves().foreach(_.setTagValue(Split, ()))
      case _ =>
    }
    plan
  }

  def lieAbove(plan: LogicalPlan): Boolean =
    !plan.isInstanceOf[Sample] && (plan.getTagValue(Split).nonEmpty || plan.children.exists(lieAbove))

  private def isSortedToSplit(plan: LogicalPlan): Boolean = plan match {
    case project: Project => isSortedToSplit(project.child)
    case sort: Sort => !sort.global
    case _ => false
  }
}
