package io.evenjoin.spark.sql

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.catalog.CatalogTypes.TablePartitionSpec
import org.apache.spark.sql.execution.command.{AlterTableAddPartitionCommand, AlterTableDropPartitionCommand}
import org.apache.spark.sql.execution.datasources.PartitioningUtils
import scala.collection.compat._

/** The list of a table's partitions in its catalog. A reader finds a partition only once it is listed there. */
private final class CatalogPartitions private (spark: SparkSession, table: CatalogTable, root: Path) {

  /** A partition with the given values that does not lie in the folder of its name. */
  def elsewhere(values: TablePartitionSpec): Option[String] = {
    val files = root.getFileSystem(spark.sessionState.newHadoopConf())
    def qualified(location: Path) = location.makeQualified(files.getUri, files.getWorkingDirectory).toString
    spark.sessionState.catalog.listPartitions(table.identifier, Some(values)).iterator
      .map(partition => PartitioningUtils.getPathFragment(partition.spec, table.partitionSchema) -> new Path(partition.location))
      .collectFirst { case (folder, location) if qualified(root.suffix(s"/$folder")) != qualified(location) => folder }
  }

  def has(values: TablePartitionSpec): Boolean = spark.sessionState.catalog.listPartitions(table.identifier, Some(values)).nonEmpty

  def add(folders: Seq[String]): Unit = if (folders.nonEmpty) {
    val partitions = folders.map(PartitioningUtils.parsePathFragment(_) -> None)
    AlterTableAddPartitionCommand(table.identifier, partitions, ifNotExists = true).run(spark)
  }

  /** Drops the partitions with the given values, except those in `kept`. Their files are gone already. */
  def drop(values: TablePartitionSpec, kept: Seq[String]): Unit = {
    val listed = spark.sessionState.catalog.listPartitions(table.identifier, Some(values)).map(_.spec)
    val gone = listed.diff(kept.map(PartitioningUtils.parsePathFragment))
    if (gone.nonEmpty) AlterTableDropPartitionCommand(table.identifier, gone, ifExists = true, purge = false, retainData = true).run(spark)
  }
}

private object CatalogPartitions {

  /** None if readers find the table's partitions by listing its folder. */
  def of(spark: SparkSession, table: CatalogTable, root: Path): Option[CatalogPartitions] =
    Some(new CatalogPartitions(spark, table, root)).filter { _ =>
      spark.sessionState.conf.manageFilesourcePartitions && table.partitionColumnNames.nonEmpty && table.tracksPartitionsInCatalog
    }
}
