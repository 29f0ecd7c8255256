package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.plan.FallbackCode.COLUMNS
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.sql.{CommittedInsert, OverwriteOfOwnInput, ReplaceTableStrategy, WritePolicy}
import io.evenjoin.spark.statement.RunningStatement
import io.evenjoin.storage.commit.FolderOutput
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.plans.logical.{AppendData, LogicalPlan, RowLevelWrite, V2CreateTableAsSelectPlan}
import org.apache.spark.sql.connector.write.RowLevelOperation
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.{CreateDataSourceTableAsSelectCommand, LoadDataCommand}
import org.apache.spark.sql.execution.datasources.{InsertIntoDataSourceCommand, InsertIntoHadoopFsRelationCommand, SaveIntoDataSourceCommand}

/**
 * Refuses the writes under a run id that can leave no record of it, and that a retry would apply again. It plans nothing.
 *
 * {{{
 *   a write of files that gets our commit           keeps the id there, whichever writer makes the files
 *   any other append, MERGE or UPDATE               is refused
 *   any other overwrite or DELETE whose rows may    is refused
 *   come from its own table
 *   the rest of those, and CREATE TABLE             run again in a retry
 * }}}
 */
object RunIdStrategy extends SparkStrategy with SQLConfHelper {

  /** By name, since they are Delta's, or new in Spark 4.2. */
  private val Updates = Set("MergeIntoCommand", "UpdateCommand", "InsertOnlyMerge")

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case _ if Setting.RUN_ID.text(conf).isEmpty => Nil
    case write: InsertIntoHadoopFsRelationCommand if write.mode == SaveMode.Append =>
      if (isOneOfSeveral(SparkSession.active, write)) throw refusal("it inserts twice into one target")
      // Spark has its own error for columns that it cannot write.
      for (why <- CommittedInsert.of(write).flatMap(_.left.toOption) if why.code != COLUMNS && !WritePolicy.hasOurCommit(write)) throw refusal(why.why)
      Nil
    // Its retry would find the table, and be another statement.
    case create: CreateDataSourceTableAsSelectCommand
        if create.mode == SaveMode.Append && !SparkSession.active.sessionState.catalog.tableExists(create.table.identifier) =>
      throw refusal(s"it appends to ${create.table.identifier}, which must be created first")
    case _ if changesRowsAgain(plan) && !RunningStatement.outermost(SparkSession.active).exists(makesNewTable) =>
      // Spark plans an append to a missing table of a table format as CREATE TABLE AS, and does not say so.
      val ifCreated = if (plan.isInstanceOf[AppendData]) ". If an earlier try of it has created the table, that try's rows are there" else ""
      throw refusal(s"${plan.nodeName} is committed by Spark or by the table's format$ifCreated")
    case _ =>
      val spark = SparkSession.active
      def isTooLate = RunningStatement.outermost(spark).exists(hasBegun(_, plan))
      for (reading <- new OverwriteOfOwnInput(spark).in(plan) if !keepsId(spark, plan) && !isTooLate) {
        throw refusal(s"$reading, and its commit cannot keep the id")
      }
      Nil
  }

  /** Its inserts could not be told apart in a retry. */
  private def isOneOfSeveral(spark: SparkSession, write: InsertIntoHadoopFsRelationCommand): Boolean =
    RunningStatement.query(spark).nonEmpty && RunningStatement.asAnalysed(spark, write).isEmpty

  private def keepsId(spark: SparkSession, overwrite: LogicalPlan): Boolean = {
    def hasRenames(write: InsertIntoHadoopFsRelationCommand) =
      FolderOutput.supports(spark.sessionState.newHadoopConfWithOptions(write.options), write.outputPath)
    overwrite match {
      case write: InsertIntoHadoopFsRelationCommand => hasRenames(write) && WritePolicy.hasOurCommit(write)
      case _ => ReplaceTableStrategy.commandFor(overwrite).exists(command => hasRenames(command.write))
    }
  }

  /** Whether the write is a step of a command that makes a table. That may have dropped the old one, so a refusal would leave none. */
  private def hasBegun(command: LogicalPlan, write: LogicalPlan): Boolean =
    command.getClass != write.getClass && (makesNewTable(command) || command.isInstanceOf[CreateDataSourceTableAsSelectCommand])

  private def changesRowsAgain(plan: LogicalPlan): Boolean = plan match {
    case _: AppendData => true
    case rows: RowLevelWrite => rows.operation.command != RowLevelOperation.Command.DELETE
    case save: SaveIntoDataSourceCommand => save.mode == SaveMode.Append
    case insert: InsertIntoDataSourceCommand => !insert.overwrite
    case load: LoadDataCommand => !load.isOverwrite
    // Its first flag says whether it overwrites.
    case _ if plan.nodeName == "InsertIntoHiveTable" => plan.productIterator.collectFirst { case flag: Boolean => flag }.contains(false)
    case _ if plan.nodeName == "CreateDeltaTableCommand" => plan.productIterator.contains(SaveMode.Append)
    case _ => Updates(plan.nodeName)
  }

  /** Such a command fills its table by an append. */
  private def makesNewTable(command: LogicalPlan): Boolean = command.isInstanceOf[V2CreateTableAsSelectPlan] ||
    (Set("CreateHiveTableAsSelectCommand", "SaveAsV1TableCommand")(command.nodeName) && !command.productIterator.contains(SaveMode.Append))

  private def refusal(reason: String) = new EvenJoinException(
    ErrorCode.UNSUPPORTED_WRITE,
    s"This statement has a run id, but a retry would apply it again: $reason. It has written nothing.",
    s"Unset ${Setting.RUN_ID.key} for this statement, and make it safe to repeat: overwrite its partitions from another table, " +
      "MERGE on a key, or give Delta its options txnAppId and txnVersion.")
}
