package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.catalog.PartitionSpellings
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import java.util.Locale
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTablePartition}
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.unescapePathName
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex
import org.apache.spark.sql.types.StructField
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

/**
 * Spark's repair of a table finds only the folders that lie just under its root, in the order of its columns, and only one
 * for each value. It passes over the others in silence. This adds those that a reader of the table's folder would read.
 */
private final class MissedPartitions private (spark: ClassicSession, table: CatalogTable, root: Path) {
  private val catalog = spark.sessionState.catalog
  private val files = root.getFileSystem(spark.sessionState.newHadoopConf())

  private def add(): Unit = if (files.exists(root)) {
    val listed = mutable.Map(catalog.listPartitions(table.identifier).map(found => found.spec -> files.makeQualified(new Path(found.location))): _*)
    for (folder <- foldersBesides(listed.values.toSet)) {
      val values = valuesOf(folder)
      for (other <- listed.put(values, folder)) throw refusal(s"both $other and $folder would hold one partition")
      val partition = CatalogTablePartition(values, table.storage.copy(locationUri = Some(folder.toUri)))
      catalog.createPartitions(table.identifier, Seq(partition), ignoreIfExists = true)
    }
  }

  /** Spark's discovery of partitions is asked only if some file lies elsewhere, since it has errors of its own. */
  private def foldersBesides(listed: Set[Path]): Seq[Path] = {
    def index(options: Map[String, String]) = new InMemoryFileIndex(spark, Seq(files.makeQualified(root)), options, None)
    val filled = index(Map("recursiveFileLookup" -> "true")).allFiles().filter(_.getLen > 0).map(_.getPath.getParent).toSet
    val others = filled -- listed
    val missed = if (others.isEmpty) Nil else index(table.storage.properties).partitionSpec().partitions.map(_.path).filter(others)
    if (others.nonEmpty && others == filled && missed.isEmpty) throw refusal("none lies in a folder of a partition")
    missed
  }

  /** An overwrite of `day = '01'` writes `day=1` if the column is a number, and would leave the rows of `day=01`. */
  private def requireNoOtherSpelling(overwritten: Map[String, String]): Unit = {
    val named = table.partitionSchema.flatMap(column => overwritten.get(column.name.toLowerCase(Locale.ROOT)).map(column -> _))
    for (partition <- catalog.listPartitions(table.identifier)) {
      val spellings = named.map { case (column, value) => (partition.spec(column.name), spelt(partition.spec(column.name), column), spelt(value, column)) }
      val isMeant = spellings.forall { case (_, found, wanted) => found == wanted }
      if (isMeant && spellings.exists { case (text, found, _) => text != found }) {
        throw Script.unsafe(s"it would leave the rows of ${new Path(partition.location)}, since Spark spells that partition otherwise")
      }
    }
  }

  private def spelt(value: String, column: StructField): String = PartitionSpellings.inSpark(value, column.dataType)

  private def valuesOf(folder: Path): Map[String, String] = {
    val named = folder.toUri.getPath.split("/").toSeq.map(_.split("=", 2)).filter(_.length == 2).map(_.map(unescapePathName))
    table.partitionColumnNames.map { column =>
      val found = named.filter(parts => spark.sessionState.conf.resolver(parts(0), column)).lastOption
      column -> found.fold(throw refusal(s"$folder names no value of '$column'"))(_(1))
    }.toMap
  }

  private def refusal(reason: String) = new EvenJoinException(
    ErrorCode.BAD_QUERY,
    s"The table ${table.identifier.table} would lack some of its files: $reason.",
    s"Declare all the columns by which its folders are named, or read it as ${table.provider.mkString}.`$root`.")
}

private object MissedPartitions {

  /** Call it after [[NewTable.findPartitions]], for a table of an in-memory catalog that the statement reads or writes. */
  def add(spark: ClassicSession, name: TableIdentifier, statement: Footprint): Unit = spark.withActive {
    val table = spark.sessionState.catalog.getTableRawMetadata(name)
    for (root <- table.storage.locationUri if table.partitionColumnNames.nonEmpty && table.tracksPartitionsInCatalog) {
      val partitions = new MissedPartitions(spark, table, new Path(root))
      // A writer needs them only so that it is refused a partition that lies elsewhere. It may replace a folder that nobody can read.
      if (Seq(Footprint.ANYTHING, Names.placeOf(name)).exists(statement.reads.contains(_))) partitions.add() else Try(partitions.add()): Unit
      if (statement.writes.contains(Names.placeOf(name)) && !statement.appends) partitions.requireNoOtherSpelling(statement.partition.asScala.toMap)
    }
  }
}
