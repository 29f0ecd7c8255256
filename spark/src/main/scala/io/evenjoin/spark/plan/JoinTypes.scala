package io.evenjoin.spark.plan

import io.evenjoin.core.batch.Side
import io.evenjoin.core.spec.JoinType
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans

/** Our join types in Spark's terms. */
object JoinTypes {
  def output(joinType: JoinType, left: Seq[Attribute], right: Seq[Attribute]): Seq[Attribute] = {
    def paddedFor(other: Side, columns: Seq[Attribute]) =
      if (joinType.keepsUnmatched(other)) columns.map(_.withNullability(true)) else columns
    if (joinType.emitsPairs) paddedFor(Side.RIGHT, left) ++ paddedFor(Side.LEFT, right) else left
  }

  /** Our join type for one of Spark's, or none if the operator does not support it. */
  def of(sparkType: plans.JoinType): Option[JoinType] = Some(sparkType).collect {
    case _: plans.InnerLike => JoinType.INNER
    case plans.LeftOuter => JoinType.LEFT
    case plans.RightOuter => JoinType.RIGHT
    case plans.FullOuter => JoinType.FULL
    case plans.LeftSemi => JoinType.SEMI
    case plans.LeftAnti => JoinType.ANTI
  }
}
