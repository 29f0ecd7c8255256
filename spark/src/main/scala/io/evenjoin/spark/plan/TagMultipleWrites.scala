package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.plans.logical.{Command, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage

/**
 * Tags the operators of a statement with several writes: `FROM ... INSERT ... INSERT ...`. Spark shuffles the sides of all
 * its joins before the first write. Our joins read their sides at their turn, and so would see the rows of an earlier
 * write.
 */
object TagMultipleWrites extends Rule[LogicalPlan] {
  private val Several = TreeNodeTag[Unit]("evenjoin.multipleWrites")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (LateJoins.mayJoin(plan) && plan.collect { case write: Command => write }.size > 1) {
      plan.foreach(_.setTagValue(Several, ()))
    }
    plan
  }

  def isTagged(plan: LogicalPlan): Boolean = plan.exists {
    case stage: LogicalQueryStage => isTagged(stage.logicalPlan)
    case node => node.getTagValue(Several).nonEmpty
  }
}
