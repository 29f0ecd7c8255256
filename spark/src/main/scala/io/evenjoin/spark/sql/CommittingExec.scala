package io.evenjoin.spark.sql

import io.evenjoin.core.error.ErrorKind
import io.evenjoin.spark.metrics.ApplicationMetrics
import io.evenjoin.spark.rerun.SparksRun
import io.evenjoin.storage.commit.Manifest
import scala.util.control.NonFatal

/** An operator that runs the plan under it into our Parquet writer, followed by our commit. */
trait CommittingExec extends FileWriteExec {
  def direct: DirectWrite

  /** The operator that writes in its place, if what it finds at its start calls for another plan. */
  protected def settled: CommittingExec = this

  protected def write(): Manifest

  protected final def runToCommit(): Unit = {
    val (last, manifest) =
      try StartOver.ifNeeded(this) { planned =>
        val attempt = planned.settled
        attempt -> attempt.write()
      } catch {
        case NonFatal(failure) if SparksRun.isOfExpression(failure) =>
          ApplicationMetrics.of(session.sparkContext).writeFailed(ErrorKind.USER)
          throw failure
      }
    postMetrics(manifest)
    last.direct.target.afterCommit(session, manifest)
  }
}
