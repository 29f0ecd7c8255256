package io.evenjoin.spark.packed

import java.util.Optional

import scala.jdk.CollectionConverters._

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.statement.RunningStatement
import io.evenjoin.storage.commit.FileKind
import io.evenjoin.storage.scan.{Footer, InputFile, InputParquetFile}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.execution.datasources.{FileIndex, HadoopFsRelation, PartitionDirectory}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.StructType

/**
 * A file index of exactly the Parquet files that a manifest lists. Spark's own listing would skip
 * their names.
 */
private final case class ListedFiles(result: ResultFolder, files: Seq[FileStatus], rows: Seq[Long]) extends FileIndex {
  def relation(spark: SparkSession): HadoopFsRelation = {
    val format = new ParquetFileFormat
    val schema = format.inferSchema(spark, Map.empty, files.take(1)).get
    files.zip(rows).asJava.parallelStream.forEach(file => ListedFiles.requireAsListed(result.hadoop, file._1, file._2, schema))
    // A file that cannot be read must fail the query, whatever the session says: without it, the rows are not the join.
    val strict = Map(
      "ignoreMissingFiles" -> "false",
      "ignoreCorruptFiles" -> "false",
      "parquet.page.verify-checksum.enabled" -> "true")
    HadoopFsRelation(this, partitionSchema, schema, None, format, strict)(spark)
  }

  /** Each scan checks the folder again, so there is nothing to refresh. */
  override def listFiles(partitionFilters: Seq[Expression], dataFilters: Seq[Expression]): Seq[PartitionDirectory] = {
    val present = result.list()
    Seq(PartitionDirectory(InternalRow.empty, files.map(file => present(file.getPath.getName)).toArray))
  }

  /** Spark looks here for the folders that a query reads. It inserts into no relation that has several paths. */
  override def rootPaths: Seq[Path] = {
    // A session without the extension has not checked yet. Spark asks for these paths to describe a statement, before it runs it.
    for (spark <- SparkSession.getActiveSession) RunningStatement.analyzed(spark).foreach(new KeepReadResults(spark))
    result.path +: files.map(_.getPath)
  }

  override def inputFiles: Array[String] = files.map(_.getPath.toUri.toString).toArray
  override def sizeInBytes: Long = files.map(_.getLen).sum
  override def partitionSchema: StructType = new StructType
  override def refresh(): Unit = ()
}

private object ListedFiles {
  def of(result: ResultFolder, kind: FileKind): ListedFiles = {
    val (present, listed) = (result.list(), result.manifest.files(kind).asScala.toSeq)
    ListedFiles(result, listed.map(file => present(file.name)), listed.map(_.rows))
  }

  /**
   * Checks a footer against the manifest. No checksum covers a footer, and Spark would read a
   * column whose name is damaged as nulls.
   */
  private def requireAsListed(hadoop: Configuration, file: FileStatus, rows: Long, schema: StructType): Unit = {
    def agrees(footer: Footer) = footer.rowGroupRows.sum == rows && footer.hasFields(schema.names.toSet.asJava)
    val input = new InputFile(file.getPath.toUri, file.getLen)
    if (InputParquetFile.inspect[Footer](input, hadoop, footer => Optional.of(footer).filter(agrees(_))).isEmpty) {
      throw new EvenJoinException(
        ErrorCode.CORRUPT_INPUT,
        s"${file.getPath} does not have the $rows rows that the manifest lists, or the columns of the other files.",
        "Restore the file, or run the join again.")
    }
  }
}
