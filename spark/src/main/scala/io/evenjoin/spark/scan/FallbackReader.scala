package io.evenjoin.spark.scan

import java.io.Closeable

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import io.evenjoin.spark.shim.SinceSpark40
import io.evenjoin.storage.scan.{InputParquetFile, RowRange}
import org.apache.hadoop.conf.Configuration
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.FileSourceScanExec
import org.apache.spark.sql.execution.datasources.{FileFormat, PartitionedFile}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.{LongType, StructField, StructType}

/**
 * Reads with Spark's reader the columns that ours cannot, such as variants. Spark reads whole
 * row groups, so the rows before the range are skipped. Each row's index in its file is checked,
 * since the row is zipped with our reader's columns.
 */
private final class FallbackReader(val schema: StructType, reader: PartitionedFile => Iterator[InternalRow]) extends Serializable {
  def open(rowRange: RowRange, hadoop: Configuration): FallbackReader.Rows = new FallbackReader.Rows {
    private val middles = InputParquetFile.rowGroupMidpoints(rowRange, hadoop)
    private val path = SparkPath.fromUri(rowRange.file.path)
    private val rows = withFilePath {
      val length = middles.getMax + 1 - middles.getMin
      reader(PartitionedFile(InternalRow.empty, path, middles.getMin, length, fileSize = rowRange.file.lengthBytes))
    }
    private var wanted = rowRange.fromRow

    override def hasNext: Boolean = wanted < rowRange.toRow

    override def next(): InternalRow = withFilePath {
      var row = nextOfFile()
      while (row.getLong(schema.length) < wanted) row = nextOfFile()
      if (row.getLong(schema.length) != wanted) missing()
      wanted += 1
      row
    }

    override def close(): Unit = rows match {
      case open: Closeable => open.close()
      case _ =>
    }

    private def nextOfFile(): InternalRow = if (rows.hasNext) rows.next() else missing()

    private def missing(): Nothing = throw new IllegalStateException(s"row $wanted is not where the footer says")

    private def withFilePath[T](read: => T): T =
      try read
      catch {
        case NonFatal(failure) =>
          InputParquetFile.explainFailureOfSpark(rowRange.file, hadoop)
          throw SinceSpark40.readFailure(path.urlEncoded, failure)
      }
  }
}

private object FallbackReader {
  trait Rows extends java.util.Iterator[InternalRow] with AutoCloseable {
    override def close(): Unit
  }

  def of(scan: FileSourceScanExec, fields: java.util.List[StructField]): FallbackReader = {
    val files = scan.relation
    val schema = StructType(fields.asScala.toSeq)
    val reader = files.fileFormat.buildReaderWithPartitionValues(
      files.sparkSession,
      files.dataSchema,
      new StructType(),
      schema.add(ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME, LongType),
      Nil,
      files.options + (FileFormat.OPTION_RETURNING_BATCH -> "false"),
      files.sparkSession.sessionState.newHadoopConfWithOptions(files.options))
    new FallbackReader(schema, reader)
  }
}
