package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.catalog.CatalogPartitions
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.spark.statement.RunningStatement
import io.evenjoin.storage.commit.{FolderOutput}
import java.util.UUID
import java.util.concurrent.atomic.AtomicBoolean
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{Row, SparkSession}
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{CommandExecutionMode, SQLExecution}
import org.apache.spark.sql.execution.command.{CommandUtils, LeafRunnableCommand, RepairTableCommand}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/**
 * `saveAsTable` in the mode `overwrite`. Spark's own command drops the old table before it writes, so a query that fails leaves
 * none. Here the rows are an ordinary overwrite of the new table's folder, with all the guards of that commit.
 *
 * {{{
 *   the new table has
 *   the old definition   rows --> commit                                          as INSERT OVERWRITE
 *   the old folder       rows --> rename the old table --> commit --> create      so no reader gets new rows under old columns
 *   another folder       rows --> commit --> drop the old table --> create
 * }}}
 *
 * @param table the new definition, with its name in full, its columns and its location
 * @param write has the old table as its `catalogTable` if the definition stays
 */
final case class ReplaceTable(table: CatalogTable, write: InsertIntoHadoopFsRelationCommand) extends LeafRunnableCommand {
  override def innerChildren: Seq[LogicalPlan] = Seq(write)

  override def run(spark: SparkSession): Seq[Row] = {
    val old = new ReplacedTable(spark, table.identifier)
    if (write.catalogTable.nonEmpty) keepDefinition(spark)
    else {
      requireAcceptable(spark)
      old.definition.map(found => new Path(found.location)).filter(_ != write.outputPath)
        .fold(inSameFolder(spark, old))(inOtherFolderThan(spark, _))
    }
    old.dropSetAside()
    spark.sessionState.catalog.refreshTable(table.identifier)
    Nil
  }

  /** As in Spark, the old table's comment and properties do not carry over. */
  private def keepDefinition(spark: SparkSession): Unit = {
    writeRows(spark)(())
    val now = spark.sessionState.catalog.getTableRawMetadata(table.identifier)
    if (now.comment != table.comment || ReplacedTable.ownProperties(now) != ReplacedTable.ownProperties(table)) {
      spark.sessionState.catalog.alterTable(now.copy(comment = table.comment, properties = table.properties))
    }
    // Spark's new table would have just the partitions that its folder has.
    if (new ParquetCommand(write).overwritesDynamically) {
      CatalogPartitions.of(spark, now, write.outputPath).foreach(listed => CatalogPartitions.withRetries(listed.dropEmptied(Map.empty, kept = Nil)))
      listPartitions(spark)
    }
  }

  /**
   * A write that its run id has already committed sets nothing aside. A table of that name is then its own or a later run's, unless
   * the old one is still aside: the job may begin with CREATE TABLE IF NOT EXISTS.
   */
  private def inSameFolder(spark: SparkSession, old: ReplacedTable): Unit = {
    val isNew = old.definition.orElse(old.leftAside).isEmpty
    if (old.leftAside.isEmpty && !old.definition.forall(ReplacedTable.ownsItsFiles)) spark.sessionState.catalog.validateTableLocation(table)
    try writeRows(spark)(if (!isNew) old.setAside() else spark.sessionState.catalog.validateTableLocation(table))
    catch {
      case failure: EvenJoinException if failure.code != ErrorCode.COMMIT_UNKNOWN =>
        old.putBack().failed.foreach(failure.addSuppressed)
        throw failure
    }
    if (!old.isSetAside && old.leftAside.nonEmpty) old.dropDefinition()
    if (old.isSetAside || !spark.sessionState.catalog.tableExists(table.identifier)) create(spark)
  }

  /** The commit guards only its own folder, and the drop takes the old one's rows away. */
  private def inOtherFolderThan(spark: SparkSession, oldFolder: Path): Unit = {
    val hadoop = spark.sessionState.newHadoopConf()
    val seen = Some(oldFolder).filter(FolderOutput.supports(hadoop, _))
      .map(path => FolderOutput.of(hadoop, path.toString)).filter(_ => !ReplaceTable.isFile(oldFolder, spark)).map(folder => folder -> folder.baseline)
    def requireUnchanged(): Unit = for ((folder, baseline) <- seen if !folder.mayReplace(baseline)) {
      throw new EvenJoinException(
        ErrorCode.OUTPUT_EXISTS, s"Another writer has changed $folder since this job was submitted.", "Run this job again if it should replace what is there now.")
    }
    spark.sessionState.catalog.validateTableLocation(table)
    val hasWritten = new AtomicBoolean
    writeRows(spark) {
      requireUnchanged()
      hasWritten.set(true)
    }
    // The earlier try has died before its drop, or a later load has moved the table on.
    if (!hasWritten.get && CommittedInsert.hasRunId) {
      throw new EvenJoinException(
        ErrorCode.AMBIGUOUS_RERUN,
        s"This run has already written ${write.outputPath}, but ${table.identifier} lies in $oldFolder. This statement has changed nothing.",
        "If that is a later load, leave this statement out. Otherwise drop the table, and run the statement again.")
    }
    requireUnchanged()
    spark.sessionState.catalog.dropTable(table.identifier, ignoreIfNotExists = true, purge = false)
    create(spark)
  }

  private def writeRows(spark: SparkSession)(beforeCommit: => Unit): Unit = {
    val execution = spark.sessionState.executePlan(write.clone(), CommandExecutionMode.SKIP)
    execution.analyzed.setTagValue(ReplaceTable.BeforeCommit, () => beforeCommit)
    SQLExecution.withNewExecutionId(execution, Some("saveAsTable"))(execution.executedPlan.executeCollect()): Unit
  }

  /** A metastore may refuse a column's name or type, and must do so while the old rows are there. */
  private def requireAcceptable(spark: SparkSession): Unit = {
    val trial = table.identifier.copy(table = "evenjoin_new_" + UUID.randomUUID.toString.replace("-", ""))
    val managed = table.copy(identifier = trial, tableType = CatalogTableType.MANAGED, storage = table.storage.copy(locationUri = None))
    val external = table.copy(identifier = trial)
    spark.sessionState.catalog.createTable(if (table.tableType == CatalogTableType.MANAGED) managed else external, ignoreIfExists = false)
    spark.sessionState.catalog.dropTable(trial, ignoreIfNotExists = true, purge = false)
  }

  /** Readers list the table's folder until the catalog has all its partitions. */
  private def create(spark: SparkSession): Unit = {
    val catalog = spark.sessionState.catalog
    catalog.createTable(table.copy(tracksPartitionsInCatalog = false), ignoreIfExists = false, validateLocation = false)
    listPartitions(spark)
    CommandUtils.updateTableStats(spark, catalog.getTableMetadata(table.identifier))
  }

  private def listPartitions(spark: SparkSession): Unit =
    if (table.partitionColumnNames.nonEmpty && spark.sessionState.conf.manageFilesourcePartitions) {
      RepairTableCommand(table.identifier, enableAddPartitions = true, enableDropPartitions = false).run(spark): Unit
    }
}

private object ReplaceTable {
  private val BeforeCommit = TreeNodeTag[() => Unit]("evenjoin.beforeCommit")

  /** What the running write must do just before its commit, if it is that of a [[ReplaceTable]]. */
  def stepBeforeCommit(spark: SparkSession): Option[() => Unit] = RunningStatement.analyzed(spark).flatMap(_.getTagValue(BeforeCommit))

  private def isFile(path: Path, spark: SparkSession): Boolean = {
    val files = path.getFileSystem(spark.sessionState.newHadoopConf())
    files.exists(path) && files.getFileStatus(path).isFile
  }
}
