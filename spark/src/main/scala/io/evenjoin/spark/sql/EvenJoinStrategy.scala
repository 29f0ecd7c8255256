package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.EvenJoinExec
import io.evenjoin.spark.plan.{DeferredColumns, JoinPolicy, MatchesTogetherExec, TagSharedSides}
import io.evenjoin.spark.rerun.{CheckCachedBlocks, RddLeaves}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, ReturnAnswer}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}

/**
 * The planner strategy: plans the joins that [[JoinPolicy]] accepts, and the writes over them that
 * [[WritePolicy]] accepts.
 */
object EvenJoinStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ReturnAnswer(query) =>
      TagSharedSides.beforePlanning(query)
      RddLeaves.beforePlanning(query)
      CheckCachedBlocks.beforePlanning(query)
      Nil
    case join: Join =>
      SparkSession.getActiveSession.foreach(FallbackReasons.showIn)
      val decision = JoinPolicy.underSparksOperators(join)
      decision.left.foreach(FallbackReasons.note(join, _))
      decision.map { reason =>
        MatchesTogetherExec.over(join, DeferredColumns.around(join)(EvenJoinExec.forSpark(_, reason)))
      }.toSeq
    case RowsToWrite(rows) => Seq(RowsToWriteExec(planLater(rows)))
    case shuffle: RangeShuffle => Seq(shuffle.planned(planLater(shuffle.child)))
    case other =>
      WritePolicy.plan(other) match {
        case Some(Right(direct)) => Seq(direct.asSubmitted(other).operator)
        case refused =>
          val ofWriter = refused.flatMap(_.left.toOption)
          CommittedInsert.of(other) match {
            case Some(Right(insert)) =>
              ofWriter.foreach(WriteFallbackReasons.noteSparksWriter(insert.write, _))
              Seq(insert.operator)
            case ofCommit =>
              WriteFallbackReasons.noteIfWrite(other, ofWriter, ofCommit.flatMap(_.left.toOption))
              Nil
          }
      }
  }
}
