package io.evenjoin.spark.plan

import io.evenjoin.spark.shim.SinceSpark40.ArrowMap
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage

/**
 * Tags the operators that a `LIMIT` or `show()` may stop early. Spark's join then never evaluates
 * its condition on the later pairs, while ours runs to its end first. A strategy cannot see the
 * operators above a join, hence the tag.
 */
object TagLimitedPlans extends Rule[LogicalPlan] {
  private val Limited = TreeNodeTag[Unit]("evenjoin.limited")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    plan.foreach {
      case limit: LocalLimit => mark(limit.child)
      case _ =>
    }
    plan
  }

  /**
   * Whether a limit is above the plan. It looks at descendants too, since a join rewritten from a
   * subquery has no tag of its own.
   */
  def isTagged(plan: LogicalPlan): Boolean = plan.getTagValue(Limited).nonEmpty || streamedChildren(plan).exists(isTagged)

  /** The plan's joins that a limit above it stops too, because Spark may stream their rows into it. */
  def streamedJoins(plan: LogicalPlan): Seq[Join] =
    Seq(plan).collect { case join: Join => join } ++ streamedChildren(plan).flatMap(streamedJoins)

  private def mark(plan: LogicalPlan): Unit = {
    plan.setTagValue(Limited, ())
    streamedChildren(plan).foreach(mark)
  }

  /**
   * The children whose rows an operator may stream. Any join may become a broadcast join, which
   * streams one side.
   */
  private[plan] def streamedChildren(plan: LogicalPlan): Seq[LogicalPlan] = plan match {
    case _: Project | _: Filter | _: Join | _: Union | _: Generate | _: Offset | _: Sample | _: Expand => plan.children
    case _: DeserializeToObject | _: SerializeFromObject | _: MapElements | _: MapPartitions | _: TypedFilter => plan.children
    case _: MapInPandas | _: ArrowMap | _: ScriptTransformation | _: CollectMetrics => plan.children
    case coalesce: Repartition if !coalesce.shuffle => plan.children
    case stage: LogicalQueryStage => Seq(stage.logicalPlan)
    case _ => Nil
  }
}
