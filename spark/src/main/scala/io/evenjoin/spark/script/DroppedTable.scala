package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import io.evenjoin.storage.commit.FolderOutput
import io.evenjoin.storage.store.{FencedDelete, Location, Store}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.catalog.CatalogTableType
import org.apache.spark.sql.catalyst.plans.logical.DropTable
import org.apache.spark.sql.execution.CommandExecutionMode

/**
 * `DROP TABLE`, such that a driver which wakes from a pause drops no table that a later run has made anew.
 *
 * {{{
 *   an in-memory catalog      is the driver's own, so only the folder needs a fence: see FencedDelete
 *   a metastore, or a folder  drops by name, and has no fence. So a later run does not go past a drop that may still
 *   on an object store        be under way
 * }}}
 */
private final class DroppedTable(spark: ClassicSession, statement: Statement) {
  import DroppedTable._
  import statement.record

  private val catalog = spark.sessionState.catalog
  private val hadoop = spark.sessionState.newHadoopConf()
  private val name = statement.table.get

  private val table = Some(name).filter(catalog.tableExists).map(catalog.getTableRawMetadata)

  /** The folder that goes with the table. */
  private val folder = table.filter(_.tableType == CatalogTableType.MANAGED).flatMap(_.storage.locationUri).map(new Path(_))

  private val hasFence = statement.script.hasInMemoryCatalog && folder.forall(FolderOutput.supports(hadoop, _))

  /** Whether an earlier run, which began in the given state, has dropped the table. Throws if it may yet do so. */
  def wasDropped(state: String): Boolean = {
    // A metastore deletes the folder after the entry.
    def hasFolderLeft = Some(new Path(catalog.defaultTablePath(name))).exists(path => path.getFileSystem(hadoop).exists(path))
    if (!hasFence && (table.nonEmpty || (state == Managed && hasFolderLeft))) {
      throw new EvenJoinException(
        ErrorCode.COMMIT_UNKNOWN,
        s"An earlier run began to drop ${statement.target}. If it is only paused, it could yet drop a new table of that name.",
        s"Make sure that it has ended. Then drop the table and its files yourself, and make the folder ${record.path}.done.")
    }
    table.isEmpty
  }

  /** @param monitored runs the part that may have to wait for the cluster */
  def drop(monitored: (() => AnyRef) => Unit): Unit = {
    def begin(): Unit = record.begin(if (folder.nonEmpty) Managed else Other)
    if (table.isEmpty) {
      // Spark is not called: after a pause it might find a table.
      if (!statement.parsedIn(spark).asInstanceOf[DropTable].ifExists) throw Script.mistake(s"The table ${statement.target} does not exist.")
      begin()
    } else monitored(() => spark.withActive {
      if (hasFence && folder.nonEmpty) deleteFolder(folder.get, () => begin()) else begin()
      spark.sql(statement.text)
    })
  }

  /** Afterwards the table is external, so that the catalog deletes nothing. */
  private def deleteFolder(path: Path, begin: () => Unit): Unit = {
    // The optimizer puts back what a dead overwrite has set aside, which must go too.
    spark.sessionState.executePlan(statement.parsedIn(spark), CommandExecutionMode.SKIP).optimizedPlan: Unit
    val store = Store.at(Location.of(path.getParent, hadoop).path.toUri, () => hadoop)
    FencedDelete.run(store, path.getName, record.identity, () => begin())
    catalog.alterTable(table.get.copy(tableType = CatalogTableType.EXTERNAL))
  }
}

private object DroppedTable {
  private val Managed = "managed"
  private val Other = "any"
}
