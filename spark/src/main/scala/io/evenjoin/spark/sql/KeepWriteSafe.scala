package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.EvenJoinExec
import java.lang.System.identityHashCode
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.expressions.ExprId
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.{InvalidAQEPlanException, QueryStageExec}
import org.apache.spark.sql.execution.command.DataWritingCommandExec
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.execution.exchange.Exchange

/**
 * Refuses a new plan of adaptive execution that takes a write or a join from us, as when a side turns out small or
 * empty. Adaptive execution then keeps the plan that it has.
 *
 * Spark's own overwrite deletes first and reads afterwards. Without us it would have shuffled both sides of the join by
 * then, but a side of our join has no shuffle of Spark's. And a write that was planned as ours has promised our commit.
 * Any other plan is guarded too, since an overwrite may later read its RDD, as through a lazy checkpoint.
 */
object KeepWriteSafe extends Rule[SparkPlan] {
  private val LateScans = TreeNodeTag[Set[Seq[ExprId]]]("evenjoin.lateScans")

  /** On an input of our join. It holds the node's identity, since tags are copied into the plans of other queries. */
  private val ReadEarly = TreeNodeTag[Int]("evenjoin.readEarly")

  override def apply(plan: SparkPlan): SparkPlan = {
    plan match {
      // Our commit deletes nothing before all rows are written.
      case _: RowsToWriteExec =>
      case DataWritingCommandExec(write: InsertIntoHadoopFsRelationCommand, _) if DirectWrite.wasOurs(write) || CommittedInsert.wasOurs(write) =>
        throw InvalidAQEPlanException("The write would no longer be evenjoin's", plan)
      case DataWritingCommandExec(write: InsertIntoHadoopFsRelationCommand, query) if write.mode == SaveMode.Overwrite =>
        write.getTagValue(LateScans) match {
          case Some(before) if !columnsOf(lateScans(query)).subsetOf(before) => throw readsLate(plan)
          case None if query.exists(_.isInstanceOf[EvenJoinExec]) => write.setTagValue(LateScans, columnsOf(lateScans(query)))
          case _ =>
        }
      case _ =>
        val late = inputsOf(lateScans(plan))
        if (late.exists(input => input.getTagValue(ReadEarly).contains(identityHashCode(input)))) throw readsLate(plan)
        inputsOf(plan.collect { case join: EvenJoinExec => join }.flatMap(_.collectLeaves()))
          .filterNot(input => late.exists(_ eq input)).foreach(input => input.setTagValue(ReadEarly, identityHashCode(input)))
    }
    plan
  }

  private def readsLate(plan: SparkPlan) = InvalidAQEPlanException("An input would be read after the deletion", plan)

  /** The inputs that the last stage's own tasks read. See [[JoinBeforeOverwriteExec]] for those of our join. */
  private[sql] def lateScans(plan: SparkPlan): Seq[SparkPlan] = plan match {
    case _: EvenJoinExec | _: Exchange | _: QueryStageExec => Nil
    case _ if plan.children.nonEmpty => plan.children.flatMap(lateScans)
    case _ => Seq(plan).filterNot(_.logicalLink.exists(_.maxRows.contains(0L)))
  }

  private def columnsOf(scans: Seq[SparkPlan]): Set[Seq[ExprId]] = scans.map(_.output.map(_.exprId)).toSet

  private def inputsOf(scans: Seq[SparkPlan]): Seq[LogicalPlan] = scans.flatMap(_.logicalLink).flatMap(_.collectLeaves())
}
