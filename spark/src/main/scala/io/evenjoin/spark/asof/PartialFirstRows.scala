package io.evenjoin.spark.asof

import io.evenjoin.spark.plan.JoinPolicy
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{JOIN, OUTER_REFERENCE}

/**
 * Says that the operator above needs only the first row of each group, in an order. It may drop any other row, or none.
 * That meaning holds over any child, so it survives whatever Spark's optimizer does below it. If the child is still a
 * suitable join after the last rule, the planner makes the two an as-of join; see [[NearestJoin]].
 */
final case class PartialFirstRows(groups: Seq[Expression], order: Seq[SortOrder], child: LogicalPlan) extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override def maxRows: Option[Long] = child.maxRows

  override protected def withNewChildInternal(newChild: LogicalPlan): PartialFirstRows = copy(child = newChild)
}

/** Puts a [[PartialFirstRows]] over each inequality join of which only the nearest rows are read. */
object FindAsOfJoins extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    // Spark turns it into a join of the outer query, and may then drop or filter parts of it. Our node would prevent that.
    case subquery: Subquery if subquery.correlated => plan
    case _ => rewrite(plan)
  }

  private def rewrite(plan: LogicalPlan): LogicalPlan = plan.transformUpWithPruning(_.containsPattern(JOIN)) { case node =>
    val partial = FirstRows.of(node).map(first => PartialFirstRows(first.groups, first.order, first.input))
    partial.filter(isWorthwhile).fold(node)(marked => withInput(node, marked))
  }

  private def withInput(node: LogicalPlan, marked: PartialFirstRows): LogicalPlan =
    node.mapChildren(child => if (child eq marked.child) marked else withInput(child, marked))

  /**
   * A correlated subquery is not yet decorrelated, and Spark could not follow its outer references through our node.
   */
  private def isWorthwhile(node: PartialFirstRows): Boolean =
    !node.containsPattern(OUTER_REFERENCE) && !node.exists(_.isInstanceOf[DomainJoin]) &&
      NearestJoin.of(node).exists(found => JoinPolicy.mayTake(found.join))
}
