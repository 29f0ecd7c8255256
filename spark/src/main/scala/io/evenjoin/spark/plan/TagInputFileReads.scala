package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions.{InputFileBlockLength, InputFileBlockStart, InputFileName}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage

/**
 * Tags the operators under a call of `input_file_name` or its siblings. These report the file that the task is reading
 * at that moment, which is the row's own after Spark's broadcast join, and none after ours.
 */
object TagInputFileReads extends Rule[LogicalPlan] {
  private val Asked = TreeNodeTag[Unit]("evenjoin.inputFileAsked")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    mark(plan)
    plan
  }

  /**
   * Whether such a call is above the plan. It looks at descendants too, since a join rewritten from a subquery has no tag
   * of its own; but not under a call inside the plan, which accounts for the tags there.
   */
  def isTagged(plan: LogicalPlan): Boolean = plan match {
    case stage: LogicalQueryStage => isTagged(stage.logicalPlan)
    case _ => plan.getTagValue(Asked).nonEmpty || (!asksForFile(plan) && plan.children.exists(isTagged))
  }

  private def mark(plan: LogicalPlan): Unit =
    if (asksForFile(plan)) plan.children.foreach(_.foreach(_.setTagValue(Asked, ()))) else plan.children.foreach(mark)

  private def asksForFile(operator: LogicalPlan): Boolean = operator.expressions.filterNot(_.deterministic).exists(_.exists {
    case _: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength => true
    case _ => false
  })
}
