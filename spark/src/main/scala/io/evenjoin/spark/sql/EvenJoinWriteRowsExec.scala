package io.evenjoin.spark.sql

import io.evenjoin.core.report.JoinProgress
import io.evenjoin.spark.execution.SparkRowsProducer
import io.evenjoin.spark.execution.output.{BatchProducer, JoinOutcome, ResultShape, SinkFactory}
import io.evenjoin.spark.input.SparkInput
import io.evenjoin.spark.rerun.{NewPlan, SparksRun, StalePlans}
import io.evenjoin.storage.commit.Manifest
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec
import scala.util.control.NonFatal

/**
 * Writes the rows of Spark's operators. Spark puts adaptive execution under a command of this kind, and not around it.
 * So no new plan can take the write away, and all stages run within an attempt of the write, which may start over.
 */
final case class EvenJoinWriteRowsExec(@transient direct: DirectWrite, child: SparkPlan) extends V2CommandExec with CommittingExec {
  private def source: WrittenRows = direct.source.asInstanceOf[WrittenRows]

  override protected def run(): Seq[InternalRow] = {
    runToCommit()
    Nil
  }

  override protected def write(): Manifest = direct.runFrom(session, new Attempts).manifest

  /** A plan remembers the failure of a stage, so each attempt has a new one, unless only the files were a mixture. */
  private final class Attempts extends BatchProducer {
    @volatile private var plan = child
    @volatile private var hasFailed = false

    private val rows = new SparkRowsProducer(direct.schema, () => SparkInput.rowsOf(plan), () => {
      SparksRun.requireNoUnseenLoss(plan)
      StalePlans.check(plan, source.query)
    })

    override def shape: ResultShape = rows.shape

    override def run[R <: java.io.Serializable](sinks: SinkFactory[R], progress: JoinProgress): JoinOutcome[R] = {
      if (hasFailed) plan = NewPlan.adaptive(session, source.rows)
      try rows.run(sinks, progress)
      catch {
        case NonFatal(failure) =>
          hasFailed = !SparkRowsProducer.isMixture(failure)
          throw failure
      }
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): EvenJoinWriteRowsExec = copy(child = newChild)
}
