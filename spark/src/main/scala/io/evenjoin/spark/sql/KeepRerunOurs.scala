package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.plan.{EvenJoinHint, LateJoins, UnbuiltScans}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.storage.commit.RerunPolicy
import org.apache.spark.sql.catalyst.expressions.{Exists, ListQuery, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.{Join, JoinHint, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/**
 * Keeps the rerun of an interrupted statement on our write. Spark's writer knows nothing of the interrupted run, and
 * would add its rows again. So the write is ours even if [[io.evenjoin.spark.plan.JoinPolicy]] would now choose
 * otherwise, as on a smaller cluster. If it cannot be ours, it fails. A write with a run id is always ours if it
 * can be, since its rerun must be able to tell what it has done.
 */
object KeepRerunOurs extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    case write: InsertIntoHadoopFsRelationCommand
        if LateJoins.mayJoin(write.query) && mayBeSparks(write) && (hasRunId || FolderTarget.hasInterruptedRun(write)) =>
      // RunIdStrategy refuses a write that cannot have our commit.
      def isSafe = hasRunId || CommittedInsert.of(LateJoins.madeIn(write)).exists(_.isRight)
      val hinted = Some(withHint(write)).filter(_ => !Setting.MODE.text(conf).equalsIgnoreCase("never"))
      (hinted.toSeq :+ write).find(isOurs)
        .getOrElse(if (isSafe || FolderTarget.choiceOnRerun == RerunPolicy.Choice.KEEP) write else throw notOurs(write))
    case _ => plan
  }

  private def hasRunId = Setting.RUN_ID.text(conf).nonEmpty

  /** A table whose scan is not yet built may turn out small, and so may the side of a join that is not yet made. */
  private def mayBeSparks(write: InsertIntoHadoopFsRelationCommand): Boolean =
    UnbuiltScans.areIn(write.query) || !LateJoins.madeIn(write).fastEquals(write) || !isOurs(write)

  private def isOurs(write: LogicalPlan): Boolean = WritePolicy.plan(LateJoins.madeIn(write)).exists(_.isRight)

  private def withHint(plan: LogicalPlan): LogicalPlan = plan match {
    case join: Join => join.copy(hint = JoinHint(Some(EvenJoinHint.Enable), None))
    case _ =>
      plan.mapChildren(withHint).transformExpressions {
        case subquery: SubqueryExpression if subquery.isInstanceOf[Exists] || subquery.isInstanceOf[ListQuery] =>
          subquery.withNewHint(Some(EvenJoinHint.Enable))
      }
  }

  private def notOurs(write: InsertIntoHadoopFsRelationCommand) = new EvenJoinException(
    ErrorCode.AMBIGUOUS_RERUN,
    s"A write like this one was interrupted, and may have left rows in ${write.outputPath}. " +
      "This run would be Spark's own write, which cannot complete it. It has written nothing.",
    s"Run it with the settings of that run; or with ${RerunPolicy.SETTING} set to keep, to leave that run's rows as they are and go on.")
}
