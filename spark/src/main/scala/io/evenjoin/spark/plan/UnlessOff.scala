package io.evenjoin.spark.plan

import io.evenjoin.spark.settings.Setting
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression
import org.apache.spark.sql.catalyst.plans.logical.{HintInfo, Join, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule

/** Applies a rule that tags a plan for [[JoinPolicy]]. Under the mode never, only a hint can make it matter. */
final case class UnlessOff(rule: Rule[LogicalPlan]) extends Rule[LogicalPlan] {
  override val ruleName: String = rule.ruleName

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (needsAHint && !hasOurHint(plan)) plan else rule(plan)

  def needsAHint: Boolean = Setting.MODE.text(conf).equalsIgnoreCase("never")

  private def hasOurHint(plan: LogicalPlan): Boolean =
    plan.collectWithSubqueries { case node => hintsOf(node) }.flatten.exists(_.isInstanceOf[EvenJoinHint])

  /** A subquery keeps its hint until it is rewritten as a join. */
  private def hintsOf(node: LogicalPlan): Seq[HintInfo] =
    Seq(node).collect { case join: Join => join.hint.leftHint ++ join.hint.rightHint }.flatten ++
      node.expressions.flatMap(_.collect { case subquery: SubqueryExpression => subquery.hint }.flatten)
}
