package io.evenjoin.spark.plan

import io.evenjoin.spark.rows.RepeatableValues.isRepeatable
import org.apache.spark.sql.catalyst.expressions.{Expression, Nondeterministic}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, AttachDistributedSequence, LogicalPlan, Sample, Sort, Window}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/**
 * Tags the operators whose rows get a value from their position, by `monotonically_increasing_id`, `rand`, an index or a sample.
 * Spark's broadcast join leaves each row in its place, whichever columns a query reads, so two queries over one
 * DataFrame agree on such values. Our tiles depend on the width of the rows.
 */
object TagNumberedRows extends Rule[LogicalPlan] {
  private val Numbered = TreeNodeTag[Unit]("evenjoin.numbered")
  private val Repeatable = TreeNodeTag[Unit]("evenjoin.repeatableValues")
  private val Below = TreeNodeTag[Unit]("evenjoin.belowNumbered")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (LateJoins.mayJoin(plan)) plan.foreach { node =>
      if (numbers(node)) node.children.foreach(mark(_, Numbered))
      if (numbers(node)) node.children.foreach(_.foreach(_.setTagValue(Below, ())))
      if (!node.isInstanceOf[Aggregate] && drawsRepeatableValues(node)) node.children.foreach(mark(_, Repeatable))
    }
    plan
  }

  def isTagged(plan: LogicalPlan): Boolean = has(plan, Numbered)

  /** The same through shuffles and any other operators, whose order of rows follows from that of their input. */
  def isAnywhereBelow(plan: LogicalPlan): Boolean = plan.getTagValue(Below).nonEmpty ||
    (!numbers(plan) && (if (plan.children.isEmpty) TagLimitedPlans.streamedChildren(plan) else plan.children).exists(isAnywhereBelow))

  /** Whether a column or a filter above it has a value that another query, such as a write of ours, is expected to repeat. */
  def hasRepeatableValues(plan: LogicalPlan): Boolean = has(plan, Repeatable)

  /** Whether the operator itself has such a value. */
  def drawsRepeatableValues(node: LogicalPlan): Boolean = node.expressions.exists(isRepeatable)

  /** Spark starts each of these expressions anew from the index of its partition. */
  def dependsOnPosition(expression: Expression): Boolean =
    !expression.deterministic && expression.exists(_.isInstanceOf[Nondeterministic])

  private def numbers(node: LogicalPlan): Boolean = node match {
    // The second is `zipWithIndex`, and the default index of the pandas API.
    case _: Sample | _: AttachDistributedSequence => true
    // One task reads all rows of such a window, and leaves ties in their order.
    case window: Window if window.partitionSpec.forall(_.foldable) => true
    case _ => node.expressions.exists(dependsOnPosition)
  }

  /** It looks at descendants too, since a join rewritten from a subquery has no tag of its own. */
  private def has(plan: LogicalPlan, tag: TreeNodeTag[Unit]): Boolean =
    plan.getTagValue(tag).nonEmpty || (!numbers(plan) && TagLimitedPlans.streamedChildren(plan).exists(has(_, tag)))

  private def mark(plan: LogicalPlan, tag: TreeNodeTag[Unit]): Unit = if (plan.getTagValue(tag).isEmpty) {
    plan.setTagValue(tag, ())
    plan match {
      // Ties keep their order. No write of ours has a sort over its join, so the other tag ends here.
      case sort: Sort if !sort.global && tag == Numbered => mark(sort.child, tag)
      case _ => TagLimitedPlans.streamedChildren(plan).foreach(mark(_, tag))
    }
  }
}
