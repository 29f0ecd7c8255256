package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, Sample, Sort}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage

/**
 * Tags the operators under a `randomSplit`, which runs its input once for each split and needs the
 * same rows in the same partitions each time. Ours depend on the cluster's size, so after a
 * loss some rows would be in two splits and others in none. The tag is on all of them because a
 * strategy cannot see above a join, and some joins are created only later, from subqueries.
 */
object TagRandomSplits extends Rule[LogicalPlan] {
  private val Split = TreeNodeTag[Unit]("evenjoin.split")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    plan.foreach {
      case sample: Sample if isSortedToSplit(sample.child) => sample.child.foreach(_.setTagValue(Split, ()))
      case _ =>
    }
    plan
  }

  def isTagged(plan: LogicalPlan): Boolean = plan match {
    case _: Sample => false
    case stage: LogicalQueryStage => isTagged(stage.logicalPlan)
    case _ => plan.getTagValue(Split).nonEmpty || plan.children.exists(isTagged)
  }

  private def isSortedToSplit(plan: LogicalPlan): Boolean = plan match {
    case project: Project => isSortedToSplit(project.child)
    case sort: Sort => !sort.global
    case _ => false
  }
}
