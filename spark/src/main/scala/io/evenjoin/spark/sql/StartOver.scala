package io.evenjoin.spark.sql

import io.evenjoin.spark.failure.JobFailures
import io.evenjoin.spark.plan.OtherExtensions
import io.evenjoin.spark.rerun.{NewPlan, StaleBroadcasts}
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.SessionScope
import io.evenjoin.storage.version.FileVersion
import org.apache.spark.internal.Logging
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import scala.util.control.NonFatal

/**
 * Runs our write anew if one of its input files was touched meanwhile, or if a join under it came out differently after
 * a loss. It is planned anew too, because the plan holds the files' old versions, and stages that have read them.
 * An overwrite of dynamic partitions also starts over if another job has created its folder meanwhile.
 *
 * Only the write's own command runs again, and only if it has committed nothing. The statement around it may have
 * committed already, or may commit the files afterwards, as Iceberg's does.
 */
private object StartOver extends Logging {

  /** Calls `run` for this write, and then for each new plan of it. */
  def ifNeeded[T](write: CommittingExec, restarts: Int = 0)(run: CommittingExec => T): T =
    try run(write)
    catch {
      case NonFatal(failure) if restarts < FileVersion.MAX_RESTARTS && mayHelp(write, failure) =>
        logWarning(s"Starting the write over: ${failure.getMessage}")
        ifNeeded(plannedAnew(write, ScannedFiles.withNewVersions).getOrElse(throw failure), restarts + 1)(run)
    }

  /** A written join does the work of the operators above and below it, so those must be Spark's own. */
  def ifChangedByOthers(write: EvenJoinWriteExec): EvenJoinWriteExec =
    if (!StaleBroadcasts.nodes(write).exists(OtherExtensions.haveMade)) write
    else plannedAnew(write, ScannedFiles.withoutStages).collect { case again: EvenJoinWriteExec => again }.getOrElse(write)

  private def mayHelp(write: CommittingExec, failure: Throwable): Boolean =
    FileVersion.mayBeOnlyTouched(failure) || JobFailures.isNotRepeatable(failure) || write.direct.target.hasLostItsNewFolder(failure)

  /** None if the write would no longer be ours: Spark's own would replace whatever it finds. */
  private def plannedAnew(write: CommittingExec, updated: LogicalPlan => LogicalPlan): Option[CommittingExec] = SessionScope.run(write.session) {
    write.direct.source.keep()
    // Adaptive execution would go around the other operator, and hide it.
    val plan = if (write.isInstanceOf[EvenJoinWriteRowsExec]) NewPlan.adaptive _ else NewPlan.of _
    write.logicalLink
      .map(command => plan(write.session, updated(command)))
      .collect { case again: CommittingExec => again }
  }
}
