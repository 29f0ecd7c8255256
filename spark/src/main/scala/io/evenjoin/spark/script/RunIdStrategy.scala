package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.spark.failure.JobMonitor
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.SinceSpark40.ClassicSession
import io.evenjoin.spark.sql.{DirectWrite, FolderTarget, OverwriteOfOwnInput, WritePolicy}
import io.evenjoin.spark.statement.RunningStatement
import io.evenjoin.storage.commit.{Baseline, FolderOutput}
import org.apache.spark.sql.{Row, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.plans.logical.{AppendData, LogicalPlan, RowLevelWrite, V2CreateTableAsSelectPlan}
import org.apache.spark.sql.connector.write.RowLevelOperation
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.{CreateDataSourceTableAsSelectCommand, ExecutedCommandExec, LeafRunnableCommand, LoadDataCommand}
import org.apache.spark.sql.execution.datasources.{InsertIntoDataSourceCommand, InsertIntoHadoopFsRelationCommand, SaveIntoDataSourceCommand}

/**
 * Plans the writes under a run id that evenjoin's writer does not take, so that no retry adds their rows again.
 *
 * {{{
 *   an append to a folder or a table of files    Spark's writer makes the files, and our commit keeps the id
 *   any other append, MERGE or UPDATE            is refused, since its commit cannot keep the id
 *   an overwrite or DELETE that reads its table  likewise
 *   any other of those, or CREATE TABLE          stays as it is, and runs again in a retry
 * }}}
 */
object RunIdStrategy extends SparkStrategy with SQLConfHelper {

  /** By name, since they are Delta's, or new in Spark 4.2. */
  private val Updates = Set("MergeIntoCommand", "UpdateCommand", "InsertOnlyMerge")

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case _ if Setting.RUN_ID.text(conf).isEmpty => Nil
    case write: InsertIntoHadoopFsRelationCommand if write.mode == SaveMode.Append && !isOurs(write) =>
      Seq(ExecutedCommandExec(AppendOnce(write)))
    // Its retry would find the table, and be another statement.
    case create: CreateDataSourceTableAsSelectCommand
        if create.mode == SaveMode.Append && !SparkSession.active.sessionState.catalog.tableExists(create.table.identifier) =>
      throw refusal(s"it appends to ${create.table.identifier}, which must be created first")
    case _ if changesRowsAgain(plan) && !RunningStatement.outermost(SparkSession.active).exists(makesNewTable) =>
      throw refusal(s"${plan.nodeName} is committed by Spark or by the table's format")
    case _ =>
      val spark = SparkSession.active
      for (reading <- new OverwriteOfOwnInput(spark).in(plan) if !keepsId(spark, plan) && !RunningStatement.outermost(spark).exists(hasBegun(_, plan))) {
        throw refusal(s"$reading, and its commit cannot keep the id")
      }
      Nil
  }

  private def isOurs(write: LogicalPlan): Boolean = DirectWrite.wasOurs(write) || WritePolicy.plan(write).exists(_.isRight)

  private def keepsId(spark: SparkSession, overwrite: LogicalPlan): Boolean = overwrite match {
    case write: InsertIntoHadoopFsRelationCommand =>
      isOurs(write) && FolderOutput.supports(spark.sessionState.newHadoopConfWithOptions(write.options), write.outputPath)
    case _ => false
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

  private[script] def refusal(reason: String) = new EvenJoinException(
    ErrorCode.UNSUPPORTED_WRITE,
    s"This statement has a run id, but a retry would apply it again: $reason. It has written nothing.",
    s"Unset ${Setting.RUN_ID.key} for this statement, and make it safe to repeat: overwrite its partitions from another table, " +
      "MERGE on a key, or give Delta its options txnAppId and txnVersion.")
}

/** An append whose files Spark's writer makes, and that takes effect once for its run id. */
final case class AppendOnce(write: InsertIntoHadoopFsRelationCommand) extends LeafRunnableCommand {
  override def innerChildren: Seq[LogicalPlan] = Seq(write)

  override def run(spark: SparkSession): Seq[Row] = {
    val analysed = RunningStatement.asAnalysed(spark, write).getOrElse(throw RunIdStrategy.refusal("it inserts twice into one target"))
    val target = FolderTarget.ofAnyFormat(write, None)
    val files = new SparkWrite(spark.asInstanceOf[ClassicSession], analysed, target, target.idOfRun.get, RunIdStrategy.refusal)
    val manifest =
      try target.finishInterrupted().map(_.manifest)
        .getOrElse(files.run(Baseline.NOTHING, new JobMonitor(spark), JoinProgress.NONE, () => target.beforeCommit()))
      catch { case failure: EvenJoinException => throw DirectWrite.asReported(target, failure) }
    target.afterCommit(spark, manifest)
    Nil
  }
}
