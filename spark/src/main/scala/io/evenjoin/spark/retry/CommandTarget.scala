package io.evenjoin.spark.retry

import io.evenjoin.spark.delta.DeltaLoads
import io.evenjoin.spark.iceberg.IcebergLoads
import io.evenjoin.storage.commit.{FolderLoads, Loads}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType}
import org.apache.spark.sql.connector.catalog.{Table, TableCatalog}
import scala.jdk.CollectionConverters._

/**
 * The table or folder that a command changes.
 *
 * @param history that of its table format, if it has one
 */
private final case class CommandTarget(
    root: Path, options: Map[String, String] = Map.empty, history: Option[() => Loads] = None, isExternal: Boolean = false,
    partitionColumns: Seq[String] = Nil, isMissing: Boolean = false) {

  lazy val hadoop: Configuration = SparkSession.active.sessionState.newHadoopConfWithOptions(options)

  def loads(partitions: Seq[String]): Loads = history.fold[Loads](new FolderLoads(hadoop, root, partitions.asJava))(_())
}

/** The classes of Delta and Iceberg may be missing, so they are known by name. */
private object CommandTarget {
  def ofDelta(root: Path, options: Map[String, String] = Map.empty): CommandTarget =
    CommandTarget(root, options, Some(() => new DeltaLoads(SparkSession.active, root, options)))

  def of(table: Table): Option[CommandTarget] = {
    def root = Option(table.properties.get(TableCatalog.PROP_LOCATION)).map(new Path(_))
    if (isIcebergs(table)) root.map(CommandTarget(_, history = Some(() => new IcebergLoads(table))))
    else if (table.getClass.getSimpleName == "DeltaTableV2") root.map(ofDelta(_))
    else None
  }

  def of(table: CatalogTable): Option[CommandTarget] = table.storage.locationUri.map(new Path(_)).map { root =>
    val found = if (table.provider.exists(_.equalsIgnoreCase("delta"))) ofDelta(root) else CommandTarget(root, table.storage.properties)
    found.copy(isExternal = table.tableType != CatalogTableType.MANAGED, partitionColumns = table.partitionColumnNames)
  }

  /** A missing table has the folder that it would get. */
  def of(name: TableIdentifier): Option[CommandTarget] = {
    val catalog = SparkSession.active.sessionState.catalog
    if (catalog.isTempView(name) || !name.database.forall(catalog.databaseExists)) None
    else if (catalog.tableExists(name)) of(catalog.getTableRawMetadata(name))
    else Some(CommandTarget(new Path(catalog.defaultTablePath(name)), isMissing = true))
  }

  def of(name: ResolvedIdentifier): Option[CommandTarget] = {
    val (database, table) = (name.identifier.namespace.toList, name.identifier.name)
    val ofIceberg = Some(name.catalog).collect {
      case catalog: TableCatalog if isIcebergs(catalog) && catalog.tableExists(name.identifier) => catalog.loadTable(name.identifier)
    }
    ofIceberg.flatMap(of(_)).orElse {
      if (name.catalog.name != "spark_catalog" || database.size != 1) None
      else if (table.contains("/")) Some(ofDelta(new Path(table))).filter(_ => database.head.equalsIgnoreCase("delta"))
      else of(TableIdentifier(table, database.headOption))
    }
  }

  def isIcebergs(part: AnyRef): Boolean = part.getClass.getName.startsWith("org.apache.iceberg.")
}
