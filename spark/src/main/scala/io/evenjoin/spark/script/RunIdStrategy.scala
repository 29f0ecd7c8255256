package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.plan.FallbackCode.{COLUMNS, NOTHING_TO_WRITE}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.sql.{CommittedInsert, ReplaceTableStrategy, WritePolicy}
import io.evenjoin.spark.statement.RunningStatement
import io.evenjoin.storage.commit.FolderOutput
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.plans.logical.{Command, LogicalPlan, V2CreateTableAsSelectPlan, V2WriteCommand}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.{AlterTableRenameCommand, CreateDataSourceTableAsSelectCommand, DataWritingCommand, DropTableCommand}
import org.apache.spark.sql.execution.datasources.{DataSource, FileFormat, InsertIntoHadoopFsRelationCommand}
import org.apache.spark.sql.execution.datasources.v2.FileDataSourceV2
import scala.util.Try

/**
 * Under a run id, refuses every change of rows that cannot be recorded as one write to one target. It plans nothing.
 *
 * {{{
 *   a write of files that gets our commit, on a local disk or HDFS     keeps the id, whichever writer makes the files
 *   any other write                                                    is refused
 *   a command that deletes rows, or takes them from under their name   is refused
 *   a query, or a command that is known to leave every row as it is    runs
 *   any other command                                                  is refused
 * }}}
 */
object RunIdStrategy extends SparkStrategy with SQLConfHelper {

  /** Commands that leave every row as it is. By name, since some are Delta's or Iceberg's, and others differ between lines of Spark. */
  private val KeepsRows = Seq(
    "(Show|Describe|List|Analyze|Refresh|Cache|Uncache|CommentOn)[A-Z].*|(Extended|Streaming)?Explain(NewTable)?",
    "Noop|Set|Reset|ClearCache|Add(Jars|Files|Archives)|Set(Catalog|CatalogAndNamespace|Path|Variable)|(Declare|Open|Fetch|Close)Cursor",
    "(Create|Drop)(Variable|Index|(SQL|UserDefined)?Function|(Temp|Metric|Iceberg)?View)|CreateTempViewUsing|AlterView(As|SchemaBinding)",
    "Create(Database|Namespace|(DataSource)?Table|TableLike)|RepairTable|RecoverPartitions",
    "SetNamespace(Collation|Location)?|AlterDatabaseSetLocation|(Set|Unset|Alter)(Database|Namespace|Table|View)(Set|Unset|SerDe)?Properties",
    "(AlterTable)?(AddColumns|AddPartitions?|ChangeColumn(Comments)?|(Add|AddCheck|Drop)Constraint|ClusterBy|Collation)|AlterColumns?|RenameColumn",
    "(Add|Drop|Replace)PartitionField|(Set|Drop)IdentifierFields|SetWriteDistributionAndOrdering|CreateOrReplaceTag|DropTag",
    "OptimizeTable|VacuumTable|DeltaReorgTable|DeltaGenerate|ConvertToDelta",
    // The write inside it is planned and checked by itself.
    "InsertIntoDataSourceDir"
  ).mkString("(?:", "|", ")(?:Command)?\\$?").r

  /** These only get a better message. */
  private val Removals =
    ("(Truncate(Delta)?Table|DropTable|AlterTableDropPartition|AlterTableRename(Partition)?|AlterTableSetLocation|DropDatabase|Delete)Command" +
      "|Truncate(Table|Partition)|Drop(Table|Partitions|Namespace)|Rename(Table|Partitions)|ReplaceTable|SetTableLocation|DeleteFromTable(WithFilters)?").r

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = {
    if (Setting.RUN_ID.text(conf).nonEmpty) check(SparkSession.active, plan)
    Nil
  }

  private def check(spark: SparkSession, plan: LogicalPlan): Unit = plan match {
    case write: InsertIntoHadoopFsRelationCommand => requireOurCommit(spark, write)
    case create: CreateDataSourceTableAsSelectCommand => checkCreation(spark, create, create.table, create.mode)
    case save if save.nodeName == "SaveAsV1TableCommand" =>
      for (table <- save.productIterator.collectFirst { case table: CatalogTable => table }; mode <- save.productIterator.collectFirst { case mode: SaveMode => mode }) {
        checkCreation(spark, save, table, mode)
      }
    case _: V2WriteCommand | _: V2CreateTableAsSelectPlan | _: DataWritingCommand => throw notOurs(plan)
    case _: Command =>
      plan.nodeName match {
        case KeepsRows(_*) =>
        case _ if isOfAView(plan) =>
        case Removals(_*) =>
          throw refusal(
            s"${plan.nodeName} removes rows, and a retry would run it again and then skip the write that follows",
            "In place of a TRUNCATE, DELETE or DROP and an INSERT, write one INSERT OVERWRITE, or saveAsTable in the mode overwrite. " +
              s"Otherwise unset ${Setting.RUN_ID.key} for this statement, and for any write that fills its table again.")
        case _ => throw notOurs(plan)
      }
    case _ =>
  }

  private def requireOurCommit(spark: SparkSession, write: InsertIntoHadoopFsRelationCommand): Unit = {
    if (!FolderOutput.supports(spark.sessionState.newHadoopConfWithOptions(write.options), write.outputPath)) {
      throw refusal(
        s"${write.outputPath} is not on a local disk or HDFS",
        s"Unset ${Setting.RUN_ID.key} for this statement. An overwrite is safe to repeat without it. For an append, use a table format with its own way to retry.")
    }
    if (RunningStatement.query(spark).nonEmpty && RunningStatement.asAnalysed(spark, write).isEmpty) {
      throw refusal("it inserts twice into one target", "Join the two queries by UNION ALL, or make two statements with different ids.")
    }
    def keepsPartition = write.ifPartitionNotExists && write.catalogTable.exists { table =>
      table.tracksPartitionsInCatalog && spark.sessionState.catalog.listPartitions(table.identifier, Some(write.staticPartitions)).nonEmpty
    }
    // Spark has its own error for columns that it cannot write.
    for (why <- CommittedInsert.of(write).flatMap(_.left.toOption) if why.code != COLUMNS && why.code != NOTHING_TO_WRITE) {
      if (!keepsPartition && !WritePolicy.hasOurCommit(write)) throw refusal(why.why, Unset)
    }
  }

  /** The write inside such a command is checked too, but Spark may have dropped the old table by then. */
  private def checkCreation(spark: SparkSession, command: LogicalPlan, table: CatalogTable, mode: SaveMode): Unit = {
    val exists = spark.sessionState.catalog.tableExists(table.identifier)
    val source = Try(DataSource.lookupDataSource(table.provider.getOrElse(""), conf))
    if (!source.toOption.exists(kind => Seq(classOf[FileFormat], classOf[FileDataSourceV2]).exists(_.isAssignableFrom(kind))) && !(exists && mode == SaveMode.Append)) {
      throw notOurs(command)
    }
    // Its retry would find the table, and be another statement.
    if (mode == SaveMode.Append && !exists) throw refusal(s"it appends to ${table.identifier}, which must be created first", "Create the table by CREATE TABLE IF NOT EXISTS.")
    if (mode == SaveMode.Overwrite && exists && ReplaceTableStrategy.commandFor(command).isEmpty) {
      throw refusal(s"Spark would drop ${table.identifier} before it writes", s"Use INSERT OVERWRITE, or unset ${Setting.RUN_ID.key} for this statement.")
    }
  }

  /** The commands for tables also drop and rename views. */
  private def isOfAView(command: LogicalPlan): Boolean = command match {
    case drop: DropTableCommand => drop.isView
    case rename: AlterTableRenameCommand => rename.isView
    case _ => false
  }

  private def Unset =
    s"Unset ${Setting.RUN_ID.key} for this statement, and make it safe to repeat: overwrite its partitions from another table, " +
      "MERGE on a key, or give Delta its options txnAppId and txnVersion."

  private def notOurs(command: LogicalPlan) = refusal(s"${command.nodeName} is committed by Spark or by the table's format", Unset)

  private def refusal(reason: String, remedy: String) =
    new EvenJoinException(ErrorCode.UNSUPPORTED_WRITE, s"This statement has a run id, but cannot keep it: $reason. It has changed nothing.", remedy)
}
