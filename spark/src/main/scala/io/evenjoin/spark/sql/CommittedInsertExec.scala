package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.rerun.NewPlan
import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.datasources.{WriteFiles, WriteFilesExec}
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec
import scala.util.control.NonFatal

/** Runs a [[CommittedInsert]]. The query is part of the statement's own plan, where listeners and `observe` find it. */
sealed trait InsertingExec extends FileWriteExec {
  def insert: CommittedInsert

  override def nodeName: String = "CommittedInsert"

  protected final def runToCommit(): Unit = {
    val target = insert.target
    val files = insert.files(session)
    val attempts = new Attempts
    val committed =
      try DirectWrite.once(target)(files.runPlan(attempts.run, insert.baseline, DirectWrite.precondition(session, target)))
      catch { case failure: EvenJoinException if attempts.failure.contains(failure.getCause) => throw failure.getCause }
    postMetrics(committed.manifest)
    target.afterCommit(session, committed.manifest)
  }

  /** A plan remembers the failure of a stage, so each further attempt has a new one. */
  private final class Attempts {
    /** Spark's own error, which reaches the user as it would without us. */
    @volatile var failure: Option[Throwable] = None

    private def rows = ScannedFiles.withoutStages(insert.rows)

    def run(write: SparkPlan => Unit): Unit =
      try write(asPlanned(if (failure.isEmpty) child else NewPlan.adaptive(session, rows)))
      catch {
        case NonFatal(thrown) =>
          failure = Some(thrown)
          if (WrittenRows.mayRunAgain(rows.children.head)) throw thrown
          throw new EvenJoinException(ErrorCode.BAD_QUERY, "The query has failed, and may have effects besides its rows.", "Run it again.", thrown)
      }
  }

  /** Tells Spark's writer that the optimizer has sorted the rows. Another sort would lose the order that the query asks for. */
  private def asPlanned(rows: SparkPlan): SparkPlan = insert.write.query match {
    case files: WriteFiles => WriteFilesExec(rows, files.fileFormat, files.partitionColumns, files.bucketSpec, files.options, files.staticPartitions)
    case _ => rows
  }
}

/** Spark puts adaptive execution under a command of this kind, so no stage runs before it is known that the write has yet to happen. */
final case class CommittedInsertExec(@transient insert: CommittedInsert, child: SparkPlan) extends V2CommandExec with InsertingExec {
  override protected def run(): Seq[InternalRow] = {
    runToCommit()
    Nil
  }

  override protected def withNewChildInternal(newChild: SparkPlan): CommittedInsertExec = copy(child = newChild)
}

/** Adaptive execution goes around this one, and so can hand the write to evenjoin's writer once a shuffle has shown skew. */
final case class ReplannableInsertExec(@transient insert: CommittedInsert, child: SparkPlan) extends InsertingExec {
  private lazy val result: Array[InternalRow] = {
    runToCommit()
    Array.empty
  }

  override def executeCollect(): Array[InternalRow] = result

  override protected def doExecute(): RDD[InternalRow] = sparkContext.parallelize(result.toSeq, 1)

  override protected def withNewChildInternal(newChild: SparkPlan): ReplannableInsertExec = copy(child = newChild)
}
