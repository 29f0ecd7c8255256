package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.EvenJoinExec
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.expressions.ExprId
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.{InvalidAQEPlanException, QueryStageExec}
import org.apache.spark.sql.execution.command.DataWritingCommandExec
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.execution.exchange.Exchange

/**
 * Refuses a new plan of adaptive execution that takes a write or its join from us, as when a side turns out small or
 * empty. Adaptive execution then keeps the plan that it has.
 *
 * Spark's own overwrite deletes first and reads afterwards. Without us it would have shuffled both sides of the join by
 * then, but a side of our join has no shuffle of Spark's. And a write that was planned as ours has promised our commit.
 */
object KeepWriteSafe extends Rule[SparkPlan] {
  private val LateScans = TreeNodeTag[Set[Seq[ExprId]]]("evenjoin.lateScans")

  override def apply(plan: SparkPlan): SparkPlan = {
    plan match {
      case DataWritingCommandExec(write: InsertIntoHadoopFsRelationCommand, _) if DirectWrite.wasOurs(write) =>
        throw InvalidAQEPlanException("The write would no longer be evenjoin's", plan)
      case DataWritingCommandExec(write: InsertIntoHadoopFsRelationCommand, query) if write.mode == SaveMode.Overwrite =>
        write.getTagValue(LateScans) match {
          case Some(before) if !lateScans(query).subsetOf(before) => throw InvalidAQEPlanException("An input would be read after the deletion", plan)
          case None if query.exists(_.isInstanceOf[EvenJoinExec]) => write.setTagValue(LateScans, lateScans(query))
          case _ =>
        }
      case _ =>
    }
    plan
  }

  /** The inputs that the writer's own tasks read, by their columns. See [[JoinBeforeOverwriteExec]] for those of our join. */
  private def lateScans(plan: SparkPlan): Set[Seq[ExprId]] = plan match {
    case _: EvenJoinExec | _: Exchange | _: QueryStageExec => Set.empty
    case _ if plan.children.nonEmpty => plan.children.flatMap(lateScans).toSet
    case _ => Set(plan.output.map(_.exprId)).filterNot(_ => plan.logicalLink.exists(_.maxRows.contains(0L)))
  }
}
