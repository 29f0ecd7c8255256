package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.ProjectedJoin
import io.evenjoin.spark.plan.{JoinPolicy, TagSharedSides}
import io.evenjoin.spark.rerun.NewPlan
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.SessionScope
import org.apache.spark.internal.Logging
import org.apache.spark.sql.catalyst.plans.logical.{BROADCAST, HintInfo, Join, JoinHint, LogicalPlan}

/**
 * Turns a lookup whose table has a key twice into a join of ours. A lookup runs in the tasks of the join under it, which
 * are planned without it, so all the rows that one key adds could fall to one worker. Only the broadcast table shows
 * whether its keys are unique, so the write is planned anew once that is there, and before anything is joined.
 *
 * {{{
 *   write <-- lookup <-- our join          write <-- our join <-- our join, lazy
 *               ^                   -->                 ^
 *             table                                   table
 * }}}
 */
private object LookupsAsJoins extends Logging {
  private val Reason = "a key has several rows in its small side"

  /** The same write if it may keep all its lookups. */
  def in(write: EvenJoinWriteExec): EvenJoinWriteExec = {
    val projected = ProjectedJoin.of(write.child)
    // A query over the same rows has Spark's broadcast join, and the write must give them the same positions.
    val lookups = if (projected.dependsOnPositions) Nil else write.source.lookups
    val multiplying = if (lookups.isEmpty) Nil else lookups.zip(projected.lookupsMayMultiply).collect { case (lookup, true) => lookup }
    if (multiplying.isEmpty) write else SessionScope.run(write.session)(plannedAnew(write, multiplying)).getOrElse(write)
  }

  private def plannedAnew(write: EvenJoinWriteExec, multiplying: Seq[Join]): Option[EvenJoinWriteExec] =
    write.logicalLink.map(ScannedFiles.withoutStages).flatMap { command =>
      // A shared side must come from the one broadcast that its other uses get.
      val taken = joinsIn(TagSharedSides(withoutHints(command, multiplying)), multiplying)
        .filter(join => JoinPolicy.mayTake(join) && !TagSharedSides.hasSharedSide(join))
      Some(withoutHints(command, taken)).filter(_ => taken.nonEmpty).flatMap { anew =>
        taken.foreach(join => logInfo(s"A broadcast ${join.joinType.sql} join under a write becomes evenjoin's, because $Reason"))
        joinsIn(anew, taken).foreach(JoinPolicy.keep(_, Reason))
        joinsIn(anew, Seq(write.source.join)).foreach(JoinPolicy.keep(_, write.source.reason))
        Some(NewPlan.of(write.session, anew)).collect { case again: EvenJoinWriteExec => again }
      }
    }

  private def withoutHints(command: LogicalPlan, lookups: Seq[Join]): LogicalPlan = command.transformDown {
    case join: Join if isAmong(join, lookups) =>
      def others(hint: Option[HintInfo]) = hint.filterNot(_.strategy.contains(BROADCAST))
      join.copy(hint = JoinHint(others(join.hint.leftHint), others(join.hint.rightHint)))
  }

  private def joinsIn(command: LogicalPlan, joins: Seq[Join]): Seq[Join] = command.collect { case join: Join if isAmong(join, joins) => join }

  /** A join's node is copied whenever one under it changes, but the ids of its columns stay. */
  private def isAmong(join: Join, joins: Seq[Join]): Boolean =
    joins.exists(other => other.condition == join.condition && other.outputSet == join.outputSet)
}
