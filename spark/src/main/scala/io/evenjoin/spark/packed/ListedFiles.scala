package io.evenjoin.spark.packed

import scala.jdk.CollectionConverters._

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.storage.parquet.DataFile
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.execution.datasources.{FileIndex, HadoopFsRelation, PartitionDirectory}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.StructType

/** Exactly these Parquet files, as a table. Spark's own listing would pass over their names. */
private final case class ListedFiles(files: Seq[FileStatus]) extends FileIndex {
  def relation(spark: SparkSession): HadoopFsRelation = {
    val format = new ParquetFileFormat
    val schema = format.inferSchema(spark, Map.empty, files.take(1)).get
    // A file that cannot be read must fail the query, whatever the session says: without it, the rows are not the join.
    val strict = Map(
      "ignoreMissingFiles" -> "false",
      "ignoreCorruptFiles" -> "false",
      "parquet.page.verify-checksum.enabled" -> "true")
    HadoopFsRelation(this, partitionSchema, schema, None, format, strict)(spark)
  }

  override def listFiles(partitionFilters: Seq[Expression], dataFilters: Seq[Expression]): Seq[PartitionDirectory] =
    Seq(PartitionDirectory(InternalRow.empty, files.toArray))

  override def rootPaths: Seq[Path] = files.map(_.getPath)
  override def inputFiles: Array[String] = rootPaths.map(_.toUri.toString).toArray
  override def sizeInBytes: Long = files.map(_.getLen).sum
  override def partitionSchema: StructType = new StructType
  override def refresh(): Unit = ()
}

private object ListedFiles {
  def apply(hadoop: Configuration, folder: Path, listed: java.util.List[DataFile]): ListedFiles = {
    val present = folder.getFileSystem(hadoop).listStatus(folder).map(file => file.getPath.getName -> file).toMap
    ListedFiles(listed.asScala.toSeq.map { file =>
      present.get(file.name).filter(_.getLen == file.bytes).getOrElse {
        throw new EvenJoinException(
          ErrorCode.MISSING_INPUT,
          s"$folder lacks the file ${file.name} of ${file.bytes} bytes that its manifest lists.",
          "Restore the file. If the result was just overwritten, load it again.")
      }
    })
  }
}
