package io.evenjoin.spark.catalog

import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.storage.commit.PendingDrops
import io.evenjoin.storage.store.{Location, Polling}
import io.evenjoin.storage.table.TableFiles
import java.io.FileNotFoundException
import java.util.Locale
import java.util.concurrent.TimeUnit.MILLISECONDS
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.catalog.CatalogTypes.TablePartitionSpec
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.escapePathName
import org.apache.spark.sql.execution.command.{AlterTableAddPartitionCommand, AlterTableDropPartitionCommand, CommandUtils}
import org.apache.spark.sql.execution.datasources.PartitioningUtils
import scala.collection.compat._
import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

/** The list of a table's partitions in its catalog. A reader finds a partition only once it is listed there. */
private[spark] final class CatalogPartitions private (spark: SparkSession, table: CatalogTable, root: Path) {
  private lazy val hadoop = spark.sessionState.newHadoopConfWithOptions(table.storage.properties)

  /** Tells the table from others in its folder. One of the same name in another catalog was created at another time. */
  def id: String = s"${CatalogPartitions.idOfAny(table.identifier)}$createdAt"

  /** Whether the id is this table's, which may have been renamed since. */
  def hasId(recorded: String): Boolean = recorded == id || (recorded.split("/", -1) match {
    case Array(_, _, "") => id.startsWith(recorded)
    case Array(database, name, time) => time == createdAt && !spark.sessionState.catalog.tableExists(TableIdentifier(name, Some(database)))
    case _ => false
  })

  /** To the second, as Hive keeps it. */
  private def createdAt: String = MILLISECONDS.toSeconds(table.createTime).toString

  /** A partition with the given values that does not lie in the folder of its name. */
  def elsewhere(values: TablePartitionSpec): Option[String] = {
    val files = root.getFileSystem(hadoop)
    def qualified(location: Path) = location.makeQualified(files.getUri, files.getWorkingDirectory).toString
    spark.sessionState.catalog.listPartitions(table.identifier, Some(values)).iterator
      .map(partition => PartitioningUtils.getPathFragment(partition.spec, table.partitionSchema) -> new Path(partition.location))
      .collectFirst { case (folder, location) if qualified(Location.child(root, folder)) != qualified(location) => folder }
  }

  /** Such as `day=1/hour=7`. None if the table has been renamed meanwhile: the commit then leaves its record for the next statement. */
  def names: Option[Seq[String]] =
    try Some(spark.sessionState.catalog.listPartitionNames(table.identifier))
    catch { case _: NoSuchTableException => None }

  def has(values: TablePartitionSpec): Boolean = spark.sessionState.catalog.listPartitions(table.identifier, Some(values)).nonEmpty

  def add(folders: Seq[String]): Unit = if (folders.nonEmpty) {
    val partitions = folders.map(PartitioningUtils.parsePathFragment(_) -> None)
    AlterTableAddPartitionCommand(table.identifier, partitions, ifNotExists = true).run(spark)
  }

  /**
   * Drops the partitions with the given values that have no files, except those in `kept`. One that has files was
   * written after the overwrite that calls this. So was one that gets them meanwhile, whose writer found it listed.
   */
  def dropEmptied(values: TablePartitionSpec, kept: Seq[String]): Unit = {
    val spared = kept.map(PartitioningUtils.parsePathFragment).toSet
    val emptied = spark.sessionState.catalog.listPartitions(table.identifier, Some(values))
      .filterNot(partition => spared(partition.spec) || hasFiles(new Path(partition.location)))
    if (emptied.nonEmpty) {
      val note = drops.add(emptied.map(partition => PartitioningUtils.getPathFragment(partition.spec, table.partitionSchema)).asJava)
      AlterTableDropPartitionCommand(table.identifier, emptied.map(_.spec), ifExists = true, purge = false, retainData = true).run(spark)
      val refilled = emptied.filter(partition => hasFiles(new Path(partition.location)))
      if (refilled.nonEmpty) spark.sessionState.catalog.createPartitions(table.identifier, refilled, ignoreIfExists = true)
      drops.remove(note)
    }
  }

  /** Lists the partitions again that an unfinished [[dropEmptied]] has dropped, although they had got files. Returns whether there were any. */
  def relistRefilled(): Boolean = {
    val lost = drops.folders.asScala.toList.distinct.filter { folder =>
      PartitioningUtils.parsePathFragmentAsSeq(folder).map(_._1) == table.partitionColumnNames &&
        hasFiles(Location.child(root, folder)) && !has(PartitioningUtils.parsePathFragment(folder))
    }
    CatalogPartitions.withRetries(add(lost))
    lost.nonEmpty
  }

  /** Call it before the user drops the partitions with these values, which must then stay away. */
  def noteDropOf(specs: Seq[TablePartitionSpec]): Unit = drops.forget { folder =>
    val values = PartitioningUtils.parsePathFragmentAsSeq(folder)
    specs.exists(_.forall { case (column, value) => values.exists(own => spark.sessionState.conf.resolver(own._1, column) && own._2 == value) })
  }

  private def drops = new PendingDrops(hadoop, root, id, hasId(_))

  /**
   * Lists the partitions that have files where an overwrite was, for a job that may have died before it could. A later
   * append's count too, since the job may have dropped them. It leaves out those by other columns, which a `saveAsTable` may have written.
   *
   * @param replaced the folders that it has replaced, where the table's own is the empty string
   */
  def recover(replaced: Seq[String]): Unit = {
    val files = root.getFileSystem(hadoop)
    def isIn(folder: String, other: String) = other.isEmpty || s"$folder/".startsWith(s"$other/")
    val folders = table.partitionColumnNames.foldLeft(Seq("")) { (above, column) =>
      for {
        parent <- above
        entry <- files.listStatus(new Path(s"$root/$parent")).toSeq if entry.isDirectory
        folder = s"$parent/${entry.getPath.getName}".stripPrefix("/")
        if entry.getPath.getName.startsWith(s"${escapePathName(column)}=") && replaced.exists(own => isIn(folder, own) || isIn(own, folder))
      } yield folder
    }.filter(folder => hasFiles(new Path(s"$root/$folder")))
    add(folders)
    replaced.map(folder => if (folder.isEmpty) Map.empty[String, String] else PartitioningUtils.parsePathFragment(folder))
      .filter(_.size < table.partitionColumnNames.size).foreach(dropEmptied(_, kept = folders))
    spark.sharedState.cacheManager.recacheByPath(spark, root, root.getFileSystem(hadoop))
    CommandUtils.updateTableStats(spark, table)
  }

  private def hasFiles(folder: Path): Boolean =
    try folder.getFileSystem(hadoop).listStatus(folder).exists(entry => TableFiles.isVisible(entry.getPath.getName))
    catch { case _: FileNotFoundException => false }
}

private[spark] object CatalogPartitions {
  private val Attempts = 3

  /** The id of whichever table has this name. */
  def idOfAny(name: TableIdentifier): String = s"${name.database.getOrElse("")}/${name.table}/".toLowerCase(Locale.ROOT)

  /**
   * Runs a commit's step in the catalog. Its job and any number of readers may take it at once, and Hive's metastore then
   * fails all but one of those that add or drop a partition, despite IF NOT EXISTS and IF EXISTS.
   */
  def withRetries(step: => Unit): Unit = {
    def attempt(number: Int): Unit =
      try step
      catch {
        case NonFatal(_) if number < Attempts =>
          Polling.pauseAtRandom()
          attempt(number + 1)
      }
    attempt(1)
  }

  /** None if readers find the table's partitions by listing its folder. */
  def of(spark: SparkSession, table: CatalogTable, root: Path): Option[CatalogPartitions] =
    Some(new CatalogPartitions(spark, table, root)).filter { _ =>
      spark.sessionState.conf.manageFilesourcePartitions && table.partitionColumnNames.nonEmpty && table.tracksPartitionsInCatalog
    }
}
