package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.spark.execution.SparkRowsProducer
import io.evenjoin.spark.execution.output.BatchProducer
import io.evenjoin.spark.input.SparkInput
import io.evenjoin.spark.operator.{PlannedJoin, ProjectedJoin}
import io.evenjoin.spark.rerun.{RecordWrittenShuffles, SparksRun}
import io.evenjoin.spark.shim.SessionScope
import io.evenjoin.spark.write.{CommittedJoin, FileLayout, InputFiles, SizeLimit, WriteRequest}
import io.evenjoin.storage.commit.{Baseline, Committed, JobDescription}
import java.util.UUID
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.SparkPlan
import scala.jdk.CollectionConverters._

/**
 * A write over a join that goes through our writer, and then through our commit.
 *
 * @param layout stands for the last operator of the target's query, if the source lacks that
 * @param baseline what it may replace, if that was noted before it runs
 */
final case class DirectWrite(
    source: WriteSource,
    target: WriteTarget,
    layout: FileLayout = FileLayout.AS_WRITTEN,
    baseline: Option[Baseline] = None) {

  /** The same write with the baseline of the command's first plan. Later plans of the command find it in a tag. */
  def asSubmitted(command: LogicalPlan): DirectWrite = {
    val first = command.getTagValue(DirectWrite.Submitted).orElse(command.getTagValue(CommittedInsert.Submitted))
      .getOrElse(if (target.overwrites) target.output(SparkSession.active).baseline else Baseline.NOTHING)
    command.setTagValue(DirectWrite.Submitted, first)
    copy(baseline = Some(first))
  }

  def operator: SparkPlan = source.operator(this)

  /** Throws if the output is not one that we may write. */
  def check(spark: SparkSession): Unit = job(spark).checkOutput()

  def run(spark: SparkSession, join: ProjectedJoin): Committed = commit(spark)(_.run(() => PlannedJoin.of(schema, join), JoinProgress.NONE))

  /**
   * Writes the rows of [[SparksRun]] with the same writer and commit, or else throws the failure again. Spark's own writer
   * would delete the old result first, and then most likely fail too.
   */
  def runInSparkAfter(failure: Throwable, spark: SparkSession): Committed = SessionScope.run(spark) {
    val query = if (layout == FileLayout.AS_WRITTEN) target.query else source.query
    RecordWrittenShuffles.in(query)
    val plan = SparksRun.after(failure, spark, WrittenRows.projection(target.columns, query), source.join)
    runFrom(spark, new SparkRowsProducer(schema, () => SparkInput.rowsOf(plan), () => SparksRun.requireNoUnseenLoss(plan)))
  }

  def runFrom(spark: SparkSession, rows: BatchProducer): Committed = SessionScope.run(spark)(commit(spark)(_.runFrom(rows, JoinProgress.NONE)))

  private[sql] def schema = DataTypeUtils.fromAttributes(target.columns.map(_.toAttribute))

  private def commit(spark: SparkSession)(run: CommittedJoin => Committed): Committed =
    DirectWrite.once(target)(run(job(spark).notCountingBadValues()))

  override def toString: String = target.description

  /**
   * Without a run id, the request has a random one: a query's text does not decide its result, so no write takes
   * another's result for its own.
   */
  private def job(spark: SparkSession) = {
    val output = target.output(spark)
    val text = spark.sessionState.conf.stringRedactionPattern.fold(source.text)(_.replaceAllIn(source.text, "(redacted)"))
    // The condition may have the time of the run in it.
    val options = target.idOfRun.fold(Map(WriteRequest.SQL -> text, "write" -> UUID.randomUUID.toString)) { id =>
      Map(WriteRequest.SQL -> "JOIN", JobDescription.RUN_ID -> id)
    }
    val request = new WriteRequest(
      output.toString, target.overwrites, "", "", options.asJava, SizeLimit.FREE_SPACE, target.partitioning,
      source.fileOptions(target.fileOptions))
    val precondition = DirectWrite.precondition(spark, target)
    val write = new CommittedJoin(spark, new InputFiles(source.query, source.join), output, request, () => precondition()).withLayout(layout)
    baseline.fold(write)(write.replacing)
  }
}

object DirectWrite {
  private val Submitted = TreeNodeTag[Baseline]("evenjoin.baseline")

  /** Runs a write with either writer, unless its target finds that an earlier run has made its change. */
  private[sql] def once(target: WriteTarget)(write: => Committed): Committed =
    try target.finishInterrupted().getOrElse(unlessOvertaken(target, write))
    catch { case failure: EvenJoinException => throw asReported(target, failure) }

  /** Another driver with the same run id may have committed meanwhile, or have died in its commit. */
  private def unlessOvertaken(target: WriteTarget, write: => Committed): Committed =
    try write
    catch {
      case failure: EvenJoinException if failure.code == ErrorCode.OUTPUT_EXISTS && target.idOfRun.nonEmpty =>
        target.finishInterrupted().getOrElse(throw failure)
    }

  /** What the running statement does just before its commit changes what a reader sees. */
  private[sql] def precondition(spark: SparkSession, target: WriteTarget): () => Unit = {
    val ofTable = ReplaceTable.stepBeforeCommit(spark)
    () => {
      target.beforeCommit()
      ofTable.foreach(_())
    }
  }

  private[spark] def asReported(target: WriteTarget, failure: EvenJoinException): Throwable = failure.code match {
    case ErrorCode.COMMIT_UNKNOWN => target.unknownOutcome(failure)
    // The query's own error reaches the user as it would without us.
    case ErrorCode.BAD_CONDITION => Option(failure.getCause).getOrElse(failure)
    case _ => failure
  }

  /** Whether an earlier plan of the command was our write. */
  private[spark] def wasOurs(command: LogicalPlan): Boolean = command.getTagValue(Submitted).nonEmpty
}
