package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.{EvenJoinExec, JoinPolicy, JoinTypes}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/**
 * The planner strategy: plans the joins that [[JoinPolicy]] accepts, and the writes over them that
 * [[WritePolicy]] accepts.
 */
object EvenJoinStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case join: Join =>
      SparkSession.getActiveSession.foreach(FallbackReasons.showIn)
      if (JoinPolicy.fallbackReason(join).nonEmpty) Nil else Seq(operator(join))
    case write: InsertIntoHadoopFsRelationCommand =>
      val decision = WritePolicy.plan(write)
      decision.left.foreach(WriteFallbackReasons.note(write, _))
      decision.toSeq.map(direct => EvenJoinWriteExec(direct, operator(direct.join)))
    case other =>
      WriteFallbackReasons.noteIfWrite(other)
      Nil
  }

  private def operator(join: Join): SparkPlan = {
    val joinType = JoinTypes.of(join.joinType).get
    val plan = EvenJoinExec(joinType, join.condition.get, planLater(join.left), planLater(join.right))
    plan.setLogicalLink(join)
    plan
  }
}
