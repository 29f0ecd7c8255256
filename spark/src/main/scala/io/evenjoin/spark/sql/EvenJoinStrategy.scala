package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.{EvenJoinExec, JoinPolicy, JoinTypes}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}

/**
 * The planner strategy: plans the joins that [[JoinPolicy]] accepts, and the writes over them that
 * [[WritePolicy]] accepts.
 */
object EvenJoinStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case join: Join =>
      SparkSession.getActiveSession.foreach(FallbackReasons.showIn)
      if (JoinPolicy.fallbackReason(join).nonEmpty) Nil else Seq(operator(join))
    case other =>
      WritePolicy.plan(other) match {
        case Some(Right(direct)) => Seq(EvenJoinWriteExec(direct, direct.source.plan))
        case refused =>
          WriteFallbackReasons.noteIfWrite(other, refused.flatMap(_.left.toOption))
          Nil
      }
  }

  private[sql] def operator(join: Join): SparkPlan = {
    val joinType = JoinTypes.of(join.joinType).get
    val plan = EvenJoinExec(joinType, join.condition.get, planLater(join.left), planLater(join.right))
    plan.setLogicalLink(join)
    plan
  }
}
