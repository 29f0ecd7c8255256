package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.scan.{RealPaths, ScannedFiles}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.statement.{RunningStatement, RunStatement}
import io.evenjoin.storage.commit.{RerunPolicy, RunWrite}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{Command, LogicalPlan, ReturnAnswer, V2CreateTableAsSelectPlan, V2WriteCommand}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.DataWritingCommand
import org.apache.spark.sql.execution.datasources.{InsertIntoDataSourceCommand, InsertIntoHadoopFsRelationCommand, SaveIntoDataSourceCommand}
import scala.jdk.CollectionConverters._

/**
 * Stops a write that runs again in a retry, if its input already has the effect of a later statement of the run. A scratch table
 * whose first write was skipped holds the rows of its last, and no query at all may read those in the place of the first.
 * This plans nothing, and [[FolderTarget]] checks the writes that it may skip.
 */
object RefuseLaterInput extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = {
    Some(plan).filterNot(_.isInstanceOf[InsertIntoHadoopFsRelationCommand]).collect {
      case write: V2WriteCommand => write.query
      case create: V2CreateTableAsSelectPlan => create.query
      case write: DataWritingCommand => write.query
      case save: SaveIntoDataSourceCommand => save.query
      case insert: InsertIntoDataSourceCommand => insert.query
    }.foreach(check(SparkSession.active, _))
    plan match {
      case ReturnAnswer(query) => SparkSession.getActiveSession.foreach(checkRead(_, query))
      case _ =>
    }
    Nil
  }

  /** Spark also plans a query to cache it, or as a part of a write that may be skipped. */
  private def checkRead(spark: SparkSession, query: LogicalPlan): Unit = {
    val runId = Setting.RUN_ID.text(spark.sessionState.conf)
    def isRead = RunningStatement.outermost(spark).exists(!_.exists(_.isInstanceOf[Command]))
    for (input <- RunStatement.targets(spark, runId)(_.findsOtherRows) if isRead && FolderTarget.choiceOnRerun != RerunPolicy.Choice.KEEP) {
      if (FolderTarget.overlaps(input, SessionInputs.sourcesOf(query).folders)) throw refusal(runId, input)
    }
  }

  private[sql] def check(spark: SparkSession, query: LogicalPlan): Unit = {
    val runId = Setting.RUN_ID.text(spark.sessionState.conf)
    lazy val real = new RealPaths(spark.sessionState.newHadoopConf())
    for (input <- RunStatement.targets(spark, runId)(_.isBehindItsTarget) if FolderTarget.choiceOnRerun != RerunPolicy.Choice.KEEP) {
      if (new OwnInput(spark, input, real).isPossible(query, None)) throw refusal(runId, input)
    }
  }

  /** For a write whose rows were dropped. The earlier try may have gone on to drop or truncate its input, or to move these files of its result there. */
  private[sql] def requireNoEmptiedInput(spark: SparkSession, query: LogicalPlan, run: RunWrite): Unit = {
    val runId = Setting.RUN_ID.text(spark.sessionState.conf)
    val names = run.droppedFiles.asScala.map(file => file.substring(file.lastIndexOf('/') + 1)).toSet
    for (index <- ScannedFiles.indexes(query) if index.inputFiles.exists(file => names(file.substring(file.lastIndexOf('/') + 1)))) {
      throw refusal(runId, index.rootPaths.head)
    }
    run.emptiedInput.ifPresent(input => throw refusal(runId, new Path(input)))
  }

  private def refusal(runId: String, input: Path) = new EvenJoinException(
    ErrorCode.AMBIGUOUS_RERUN,
    s"This statement would run again in the retry of '$runId', but a later statement of that run or another has already changed its input $input. " +
      "It has written nothing.",
    s"Fill that input again and run the statement under another run id. To use the input as it is, set ${RerunPolicy.SETTING} to keep.")
}
