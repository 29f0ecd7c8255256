package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.guard.RestoreTables
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType}
import scala.util.Try
import scala.util.control.NonFatal

/**
 * The catalog's entry of a table that [[ReplaceTable]] gives another definition. While the folder is swapped, the entry is an
 * external table named `evenjoin_old_NAME`. So it can come back with its partitions, and its drop deletes no file. After a crash,
 * it shows the next run that the folder is the table's.
 */
private final class ReplacedTable(spark: SparkSession, name: TableIdentifier) {
  private val catalog = spark.sessionState.catalog
  private val aside = name.copy(table = s"evenjoin_old_${name.table}")

  /** As it was when this statement set it aside. */
  @volatile private var original: Option[CatalogTable] = None

  /** As it was when this statement began. */
  val definition: Option[CatalogTable] = find(name)

  /** What a run that died has set aside. */
  def leftAside: Option[CatalogTable] = find(aside)

  def isSetAside: Boolean = original.nonEmpty

  def setAside(): Unit = if (!isSetAside) {
    val now = find(name)
    if (now.isEmpty != definition.isEmpty) {
      throw new EvenJoinException(
        ErrorCode.OUTPUT_EXISTS, s"Another statement has dropped or created $name while this one ran. It has written nothing.", "Run it again.")
    }
    for (table <- now) {
      // The commit plans the folder's cached queries again, and they would miss the table. One that cannot be read has none.
      Try(RestoreTables.suspended(spark.catalog.uncacheTable(name.quotedString))): Unit
      original = now
      if (table.tableType != CatalogTableType.EXTERNAL) {
        catalog.alterTable(table.copy(tableType = CatalogTableType.EXTERNAL, properties = table.properties + (ReplacedTable.WasManaged -> "true")))
      }
      dropSetAside()
      rename(name, aside)
    }
  }

  def putBack(): Try[Unit] = Try(original.foreach { table =>
    if (catalog.tableExists(aside)) rename(aside, name)
    for (back <- find(name) if back.createTime == table.createTime && back.tableType != table.tableType) {
      catalog.alterTable(back.copy(tableType = table.tableType, properties = back.properties - ReplacedTable.WasManaged))
    }
  })

  def dropSetAside(): Unit = leftAside.foreach(dropEntry)

  /** Drops the table as it was when this statement began, and leaves its files. */
  def dropDefinition(): Unit = definition.foreach(dropEntry)

  /** Some metastores cannot rename a table. */
  private def rename(from: TableIdentifier, to: TableIdentifier): Unit =
    try catalog.renameTable(from, to)
    catch {
      case NonFatal(refusal) if ExceptionUtils.indexOfType(refusal, classOf[UnsupportedOperationException]) >= 0 =>
        val table = catalog.getTableRawMetadata(from)
        catalog.createTable(table.copy(identifier = to), ignoreIfExists = false)
        if (table.partitionColumnNames.nonEmpty) catalog.createPartitions(to, catalog.listPartitions(from), ignoreIfExists = true)
        dropEntry(table)
    }

  /** A property such as `external.table.purge` would make the drop delete the rows. */
  private def dropEntry(table: CatalogTable): Unit = {
    if (ReplacedTable.ownProperties(table).nonEmpty || table.tableType != CatalogTableType.EXTERNAL) {
      catalog.alterTable(table.copy(tableType = CatalogTableType.EXTERNAL, properties = Map.empty))
    }
    catalog.dropTable(table.identifier, ignoreIfNotExists = true, purge = false)
  }

  private def find(table: TableIdentifier) = Some(table).filter(catalog.tableExists).map(catalog.getTableRawMetadata)
}

private object ReplacedTable {

  /** The properties that a catalog adds by itself, and that are known not to change what a drop does. */
  private val OfCatalog = Set(
    "EXTERNAL", "bucketing_version", "comment", "last_modified_by", "last_modified_time", "numFilesErasureCoded", "transient_lastDdlTime")

  /** Tells the rerun after a crash that the table is external only because it was being set aside. */
  private val WasManaged = "evenjoin.wasManaged"

  /** Whether Spark's drop would surely have deleted the table's folder. Only some metastores heed `external.table.purge`. */
  def ownsItsFiles(table: CatalogTable): Boolean =
    table.tableType != CatalogTableType.EXTERNAL || table.properties.contains(WasManaged)

  def ownProperties(table: CatalogTable): Map[String, String] = table.properties -- OfCatalog
}
