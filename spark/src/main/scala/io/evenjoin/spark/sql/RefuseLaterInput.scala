package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.scan.RealPaths
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.statement.RunStatement
import io.evenjoin.storage.commit.{RerunPolicy, RunRecord}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.{CatalogTableType, HiveTableRelation}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, V2CreateTableAsSelectPlan, V2WriteCommand}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.DataWritingCommand
import org.apache.spark.sql.execution.datasources.{InsertIntoDataSourceCommand, InsertIntoHadoopFsRelationCommand, LogicalRelation, SaveIntoDataSourceCommand}

/**
 * Stops a write that runs again in a retry, if its input already has the effect of a later statement of the run. A scratch table
 * whose first write was skipped holds the rows of its last. This plans nothing, and [[FolderTarget]] checks the writes that it may skip.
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
    Nil
  }

  private[sql] def check(spark: SparkSession, query: LogicalPlan): Unit = {
    val runId = Setting.RUN_ID.text(spark.sessionState.conf)
    lazy val real = new RealPaths(spark.sessionState.newHadoopConf())
    for (input <- RunStatement.targetsAhead(spark, runId) if FolderTarget.choiceOnRerun != RerunPolicy.Choice.KEEP) {
      if (new OwnInput(spark, input, real).isPossible(query, None)) throw refusal(runId, input)
    }
  }

  /** For a write whose rows were dropped. The earlier try may have gone on to drop or truncate its input. */
  private[sql] def requireNoEmptiedInput(spark: SparkSession, query: LogicalPlan): Unit = {
    val runId = Setting.RUN_ID.text(spark.sessionState.conf)
    val tables = query.collectWithSubqueries {
      case scan: LogicalRelation => scan.catalogTable
      case scan: HiveTableRelation => Some(scan.tableMeta)
    }
    for (input <- tables.flatten.filter(_.tableType == CatalogTableType.MANAGED).map(table => new Path(table.location)).distinct) {
      val record = new RunRecord(spark.sessionState.newHadoopConf(), input, runId)
      if (record.wasEmptiedBefore(RunStatement.attemptOf(spark, runId, input, record))) throw refusal(runId, input)
    }
  }

  private def refusal(runId: String, input: Path) = new EvenJoinException(
    ErrorCode.AMBIGUOUS_RERUN,
    s"This statement would run again in the retry of '$runId', but a later statement of that run has already changed its input $input. " +
      "It has written nothing.",
    s"Fill that input again and run the statement under another run id. To use the input as it is, set ${RerunPolicy.SETTING} to keep.")
}
