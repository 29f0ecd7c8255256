package io.evenjoin.spark.sql

import io.evenjoin.spark.catalog.CatalogPartitions
import io.evenjoin.spark.guard.RestoreTables
import io.evenjoin.spark.plan.{LateJoins, WholeStatements}
import io.evenjoin.storage.commit.{FolderOutput, PendingCatalog}
import io.evenjoin.storage.store.Store
import java.io.IOException
import java.util.UUID
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{Row, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType, HiveTableRelation}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.{CommandUtils, CreateDataSourceTableAsSelectCommand, ExecutedCommandExec, LeafRunnableCommand}
import org.apache.spark.sql.execution.datasources.{CreateTable, LogicalRelation}

/**
 * `saveAsTable` in the mode `overwrite`, over one of our joins. Spark's own command drops the old
 * table first, so a query that fails leaves none. Here it goes only once the new rows are committed.
 *
 * {{{
 *   CREATE TABLE evenjoin_new_... AS query --> DROP TABLE t --> CREATE TABLE t --> move the folder, if it is managed
 * }}}
 *
 * The new table is not renamed, because some catalogs cannot do that, and Spark's own loses its partitions.
 *
 * @param table the new definition, with its name in full
 */
final case class ReplaceTable(table: CatalogTable, query: LogicalPlan) extends LeafRunnableCommand {
  override def innerChildren: Seq[LogicalPlan] = Seq(query)

  override def run(spark: SparkSession): Seq[Row] = {
    val catalog = spark.sessionState.catalog
    val staged = table.identifier.copy(table = "evenjoin_new_" + UUID.randomUUID.toString.replace("-", ""))
    val isManaged = table.tableType == CatalogTableType.MANAGED
    val old = catalog.getTableMetadata(table.identifier)
    // The old table may lie in the same folder. Until it is dropped, its catalog lacks the new partitions.
    val keepsRecord = !isManaged && old.tracksPartitionsInCatalog && old.partitionColumnNames.nonEmpty
    val options = table.storage.properties ++ Seq(ReplaceTable.KeepsRecord -> CatalogPartitions.idOfAny(table.identifier)).filter(_ => keepsRecord)
    val creation = spark.sessionState.executePlan(
      CreateTable(table.copy(identifier = staged).withNewStorage(properties = options), SaveMode.Overwrite, Some(query)))
    // Analysis spells the columns of partitions, buckets and clusters as the query does.
    val normalised = creation.analyzed.collectFirst { case command: CreateDataSourceTableAsSelectCommand => command.table }.get
    creation.assertCommandExecuted()
    val written = catalog.getTableRawMetadata(staged)
    val location = if (isManaged) catalog.defaultTablePath(table.identifier) else written.location
    val replacement = normalised.copy(
      identifier = table.identifier,
      storage = table.storage.copy(locationUri = Some(location)),
      schema = written.schema,
      tracksPartitionsInCatalog = written.tracksPartitionsInCatalog)

    val (hadoop, folder) = (spark.sessionState.newHadoopConf(), new Path(location))
    catalog.dropTable(table.identifier, ignoreIfNotExists = true, purge = false)
    catalog.createTable(replacement, ignoreIfExists = false)
    if (isManaged) move(spark, new Path(written.location), folder)
    RestoreTables.suspended {
      if (written.tracksPartitionsInCatalog && table.partitionColumnNames.nonEmpty) {
        spark.catalog.recoverPartitions(table.identifier.quotedString)
      }
    }
    if (keepsRecord && FolderOutput.supports(hadoop, folder)) new PendingCatalog(hadoop, folder.toString, _ => true).finish((_, _) => ())
    catalog.dropTable(staged, ignoreIfNotExists = true, purge = false)
    CommandUtils.updateTableStats(spark, catalog.getTableMetadata(table.identifier))
    catalog.refreshTable(table.identifier)
    spark.sharedState.cacheManager.recacheByPath(spark, folder, folder.getFileSystem(hadoop))
    Nil
  }

  /**
   * Renames the staged table's folder to the new table's. Both lie in the database's folder. The catalog has made an
   * empty one for the new table, and expects one when it drops the other.
   */
  private def move(spark: SparkSession, from: Path, to: Path): Unit = {
    val store = Store.at(to.getParent.toUri, () => spark.sessionState.newHadoopConf())
    store.deleteIfEmpty(to.getName)
    if (!store.rename(from.getName, to.getName)) {
      throw new IOException(s"Cannot move the table's new rows from $from to $to. Run the statement again.")
    }
    store.makeFolder(from.getName)
    store.force("")
  }
}

private object ReplaceTable {

  /** An option of the staged write. It records a [[PendingCatalog]] for the table that this names, and leaves that to us. */
  val KeepsRecord = "evenjoin.keepsCatalogRecord"
}

/** Plans [[ReplaceTable]] in place of Spark's command, where the write will be ours. */
object ReplaceTableStrategy extends SparkStrategy {

  /** The catalogs that are known to keep an external table's files when they drop it. */
  private val Catalogs = Set("org.apache.spark.sql.catalyst.catalog.InMemoryCatalog", "org.apache.spark.sql.hive.HiveExternalCatalog")

  /** The table properties that are known not to change that, as `external.table.purge` does. */
  private val Properties = Set(
    "EXTERNAL", "bucketing_version", "comment", "last_modified_by", "last_modified_time", "numFilesErasureCoded", "transient_lastDdlTime")

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = commandFor(plan).map(ExecutedCommandExec(_)).toSeq

  /**
   * Recognises Spark's command by its name, because it exists only since Spark 4.1. Before that, the table is
   * dropped before any plan is made.
   */
  private def commandFor(plan: LogicalPlan): Option[ReplaceTable] =
    if (plan.nodeName != "SaveAsV1TableCommand") None
    else plan.productIterator.toList match {
      case List(table: CatalogTable, SaveMode.Overwrite, query: LogicalPlan) if LateJoins.mayJoin(query) || WriteFallbackReasons.mayRefuseLater(query) =>
        val spark = SparkSession.active
        val command = ReplaceTable(table.copy(identifier = spark.sessionState.catalog.qualifyIdentifier(table.identifier)), query)
        val ours = Some(command).filter(mayReplace(spark, _)).filter { _ =>
          val doubt = dropMayDeleteFiles(spark, command.table)
          doubt.foreach(WriteFallbackReasons.noteDropsFirst(plan, _))
          doubt.isEmpty
        }
        if (ours.isEmpty && WholeStatements.mustBeCommitted && spark.sessionState.catalog.tableExists(command.table.identifier))
          WriteFallbackReasons.failIfRequired("Spark would drop the old table before it writes the new one.")
        ours
      case _ => None
    }

  /** Why the drop of the old table might delete the new rows, which an external table may have in the same folder. */
  private def dropMayDeleteFiles(spark: SparkSession, table: CatalogTable): Option[String] = {
    val catalog = spark.sharedState.externalCatalog.unwrapped.getClass.getName
    def properties = spark.sessionState.catalog.getTableMetadata(table.identifier).properties.keySet
    if (!Catalogs(catalog)) Some(s"its catalog is $catalog")
    else if (table.tableType == CatalogTableType.MANAGED) None
    else properties.diff(Properties).headOption.map(property => s"it has the property $property")
  }

  private def mayReplace(spark: SparkSession, command: ReplaceTable): Boolean = {
    val catalog = spark.sessionState.catalog
    val name = command.table.identifier
    lazy val old = catalog.getTableMetadata(name)
    // Spark refuses such a query.
    def readsIt = command.query.exists {
      case relation: LogicalRelation => relation.catalogTable.exists(_.identifier == name)
      case relation: HiveTableRelation => relation.tableMeta.identifier == name
      case _ => false
    }
    // A managed table's folder must be moved, and an object store would copy it.
    def canMove = old.tableType == CatalogTableType.EXTERNAL || {
      val (hadoop, folder) = (spark.sessionState.newHadoopConf(), new Path(catalog.defaultTablePath(name)))
      FolderOutput.supports(hadoop, folder) && new Path(old.location) == folder
    }
    def isOurWrite = {
      val optimized = spark.sessionState.executePlan(command.query).optimizedPlan
      WriteSource.of(optimized.output, optimized).isRight
    }
    command.table.provider.exists(_.equalsIgnoreCase("parquet")) &&
      catalog.tableExists(name) && old.tableType == command.table.tableType && !readsIt && canMove && isOurWrite
  }
}
