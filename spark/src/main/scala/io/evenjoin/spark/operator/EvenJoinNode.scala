package io.evenjoin.spark.operator

import io.evenjoin.core.batch.Side
import io.evenjoin.core.spec.JoinType
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans
import org.apache.spark.sql.catalyst.plans.logical.{BinaryNode, LogicalPlan}

/**
 * A logical join that the optimizer's join rules do not match. [[ForcedJoin]] puts it in place of
 * Spark's `Join`, so that the condition and the children are optimised, but the join is not
 * rewritten. A join that `EvenJoinStrategy` plans has no such node, and uses only the companion.
 */
case class EvenJoinNode(joinType: JoinType, condition: Expression, left: LogicalPlan, right: LogicalPlan)
    extends BinaryNode {

  override def output: Seq[Attribute] = EvenJoinNode.output(joinType, left.output, right.output)

  override protected def withNewChildrenInternal(newLeft: LogicalPlan, newRight: LogicalPlan): EvenJoinNode =
    copy(left = newLeft, right = newRight)
}

object EvenJoinNode {
  def output(joinType: JoinType, left: Seq[Attribute], right: Seq[Attribute]): Seq[Attribute] = {
    def paddedFor(other: Side, columns: Seq[Attribute]) =
      if (joinType.keepsUnmatched(other)) columns.map(_.withNullability(true)) else columns
    if (joinType.emitsPairs) paddedFor(Side.RIGHT, left) ++ paddedFor(Side.LEFT, right) else left
  }

  /** Our join type for one of Spark's, or none if the operator does not support it. */
  def typeOf(sparkType: plans.JoinType): Option[JoinType] = Some(sparkType).collect {
    case _: plans.InnerLike => JoinType.INNER
    case plans.LeftOuter => JoinType.LEFT
    case plans.RightOuter => JoinType.RIGHT
    case plans.FullOuter => JoinType.FULL
    case plans.LeftSemi => JoinType.SEMI
    case plans.LeftAnti => JoinType.ANTI
  }
}
