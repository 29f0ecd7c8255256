package io.evenjoin.spark.scan

import java.io.Closeable

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import io.evenjoin.storage.scan.{InputParquetFile, RowRange}
import org.apache.hadoop.conf.Configuration
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.FileSourceScanExec
import org.apache.spark.sql.execution.datasources.{FileFormat, PartitionedFile}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.datasources.v2.FileDataSourceV2
import org.apache.spark.sql.types.{LongType, StructField, StructType}

/**
 * The columns of a slice that only Spark can read, such as nested ones. Spark reads whole row groups, so the rows before
 * the slice are passed over. Each row's number in its file is checked, since it is put beside what our own reader finds.
 */
private final class SparkColumns(val schema: StructType, reader: PartitionedFile => Iterator[InternalRow]) extends Serializable {
  def open(slice: RowRange, hadoop: Configuration): SparkColumns.Rows = new SparkColumns.Rows {
    private val middles = InputParquetFile.rowGroupMidpoints(slice, hadoop)
    private val path = SparkPath.fromUri(slice.file.path)
    private val rows = naming {
      val length = middles.getMax + 1 - middles.getMin
      reader(PartitionedFile(InternalRow.empty, path, middles.getMin, length, fileSize = slice.file.lengthBytes))
    }
    private var wanted = slice.fromRow

    override def hasNext: Boolean = wanted < slice.toRow

    override def next(): InternalRow = naming {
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

    private def naming[T](read: => T): T =
      try read
      catch {
        case NonFatal(failure) =>
          InputParquetFile.explainFailureOfSpark(slice.file, hadoop)
          throw FileDataSourceV2.attachFilePath(path.urlEncoded, failure)
      }
  }
}

private object SparkColumns {
  trait Rows extends java.util.Iterator[InternalRow] with AutoCloseable {
    override def close(): Unit
  }

  def of(scan: FileSourceScanExec, fields: java.util.List[StructField]): SparkColumns = {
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
    new SparkColumns(schema, reader)
  }
}
