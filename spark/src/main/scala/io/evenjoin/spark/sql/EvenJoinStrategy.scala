package io.evenjoin.spark.sql

import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/** Plans the joins that [[JoinPolicy]] takes, and the writes over them that [[WritePolicy]] takes. */
object EvenJoinStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case join: Join if JoinPolicy.objection(join).isEmpty =>
      val joinType = EvenJoinNode.typeOf(join.joinType).get
      Seq(EvenJoinExec(joinType, join.condition.get, planLater(join.left), planLater(join.right)))
    case write: InsertIntoHadoopFsRelationCommand =>
      WritePolicy.plan(write).toSeq.map(direct => EvenJoinWriteExec(direct, planLater(direct.join)))
    case _ => Nil
  }
}
