package io.evenjoin.spark.retry

import io.evenjoin.spark.iceberg.LiveFiles
import io.evenjoin.storage.store.Concurrently
import io.evenjoin.storage.table.TableFiles
import java.io.FileNotFoundException
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.catalog.CatalogTypes.TablePartitionSpec
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.{escapePathName, getPartitionPathString}
import org.apache.spark.sql.catalyst.util.quoteIdentifier
import org.apache.spark.sql.connector.catalog.{CatalogPlugin, Identifier, Table, TableCatalog}
import scala.jdk.CollectionConverters._
import scala.util.Try

/** A table or folder as it is now. */
private final case class CommandTarget(
    location: Path, options: Map[String, String] = Map.empty, definition: Option[CatalogTable] = None, iceberg: Option[Table] = None) {

  def hadoop(spark: SparkSession): Configuration = spark.sessionState.newHadoopConfWithOptions(options)

  def exists(spark: SparkSession): Boolean = iceberg.nonEmpty || location.getFileSystem(hadoop(spark)).exists(location)

  /** The files that a reader gets. Those of a table format have unique names, and are not selected by partition. */
  def files(spark: SparkSession, partitions: Seq[TablePartitionSpec]): Seq[String] = {
    lazy val opened = location.getFileSystem(hadoop(spark))
    def list(folder: Path): Seq[FileStatus] =
      try opened.listStatus(folder).toList
      catch { case _: FileNotFoundException => Nil }
    def names(paths: Seq[String]) = paths.map(path => path.substring(path.lastIndexOf('/') + 1))
    def excludes(partition: TablePartitionSpec, folder: String) = partition.exists { case (column, value) =>
      val stored = folder.takeWhile(_ != '=')
      stored.equalsIgnoreCase(column) && folder != getPartitionPathString(stored, value)
    }
    def within(level: Seq[(String, Path)]): Seq[String] = if (level.isEmpty) Nil else {
      val listed = Concurrently.map[(String, Path), Seq[(String, FileStatus)]](
        level.asJava,
        (folder: (String, Path)) => list(folder._2).filter(each => TableFiles.isVisible(each.getPath.getName)).map(each => (folder._1 + each.getPath.getName, each)))
      val (folders, found) = listed.asScala.toList.flatten.partition(_._2.isDirectory)
      found.map(_._1) ++ within(folders.collect {
        case (name, folder) if partitions.exists(partition => !name.split('/').exists(excludes(partition, _))) => s"$name/" -> folder.getPath
      })
    }
    if (iceberg.nonEmpty) names(LiveFiles.of(iceberg.get))
    else if (!list(new Path(location, "_delta_log")).exists(_.getPath.getName.endsWith(".json"))) within(Seq("" -> location))
    else names(spark.read.format("delta").options(options.filter(_._1.startsWith("fs."))).load(location.toString).inputFiles.toList)
  }
}

private object CommandTarget {
  def of(table: CatalogTable): Option[CommandTarget] =
    table.storage.locationUri.map(location => CommandTarget(new Path(location), table.storage.properties, Some(table)))

  /** None unless it is Iceberg's or Delta's. Their classes may be missing. */
  def of(table: Table): Option[CommandTarget] =
    Some(table).filter(_ => isIcebergs(table) || table.getClass.getSimpleName == "DeltaTableV2")
      .flatMap(_ => Option(table.properties.get(TableCatalog.PROP_LOCATION)))
      .map(location => CommandTarget(new Path(location), iceberg = Some(table).filter(isIcebergs)))

  def isIcebergs(part: AnyRef): Boolean = part.getClass.getName.startsWith("org.apache.iceberg.")
}

/** The name of a table, which need not exist, in the session's catalog or in one of Iceberg's. */
private final class TableName private (spark: SparkSession, catalog: Option[CatalogPlugin], name: Identifier) {
  private val tables = spark.sessionState.catalog
  private val inSession = Some(TableIdentifier(name.name, name.namespace.headOption)).filter(_ => TableName.isInSession(catalog, name))
  private val ofIceberg = catalog.filter(CommandTarget.isIcebergs).map(_.asInstanceOf[TableCatalog])
  private val parts = catalog.fold(TableName.SessionCatalog)(_.name) +: name.namespace.toList :+ name.name

  /** The folder beside which the name's record lies, wherever its table does. */
  lazy val place: Path = inSession.map(table => new Path(tables.defaultTablePath(table))).getOrElse {
    // That of a REST catalog may be only a name.
    val own = spark.conf.getOption(s"spark.sql.catalog.${parts.head}.warehouse")
      .filter(text => Try(new Path(text).getFileSystem(spark.sessionState.newHadoopConf())).isSuccess && new Path(text).isAbsolute)
    val within = if (own.isEmpty) parts else parts.tail
    new Path(own.getOrElse(spark.sessionState.conf.warehousePath), within.map(escapePathName).mkString("/"))
  }

  def sql: String = parts.map(quoteIdentifier).mkString(".")

  def find(): Option[CommandTarget] =
    ofIceberg.filter(_.tableExists(name)).flatMap(own => CommandTarget.of(own.loadTable(name)))
      .orElse(inSession.filter(tables.tableExists).map(tables.getTableRawMetadata).flatMap(CommandTarget.of(_)))
}

private object TableName {
  private val SessionCatalog = "spark_catalog"

  /** None also for a path, such as delta.`/t`. */
  def of(spark: SparkSession, catalog: Option[CatalogPlugin], name: Identifier): Option[TableName] = {
    val isKnown =
      if (isInSession(catalog, name)) name.name.matches("\\w+") && spark.sessionState.catalog.databaseExists(name.namespace.head)
      else catalog.exists(CommandTarget.isIcebergs)
    if (isKnown) Some(new TableName(spark, catalog, name)) else None
  }

  def of(spark: SparkSession, table: TableIdentifier): Option[TableName] = {
    val database = table.database.getOrElse(spark.sessionState.catalog.getCurrentDatabase)
    of(spark, None, Identifier.of(Array(database), table.table))
  }

  private def isInSession(catalog: Option[CatalogPlugin], name: Identifier): Boolean =
    catalog.forall(_.name == SessionCatalog) && name.namespace.length == 1
}
