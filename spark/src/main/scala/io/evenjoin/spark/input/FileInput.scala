package io.evenjoin.spark.input

import io.evenjoin.core.stream.StoredWidth
import scala.jdk.CollectionConverters._

import io.evenjoin.core.batch.{Batch, BatchSource, Dictionary, Volume}
import io.evenjoin.core.key.Key
import io.evenjoin.core.spec.Tuning
import io.evenjoin.core.task.ScanTasks
import io.evenjoin.spark.execution.side.{JoinInput, Measurement}
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.scan.ParquetScan
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions.Attribute

/** A side that our Parquet reader reads, with the side's filters and projections applied to its batches. */
private final class FileInput(side: FileSide, reader: ParquetScan) extends JoinInput {

  /** Before any filter. */
  def storedRows: Long = reader.rows

  def origin(column: Attribute): Attribute = side.origin(column)

  def leavesOf(column: Attribute): java.util.List[Attribute] = reader.leavesOf(side.origin(column))

  override def scan(
      columns: java.util.List[Attribute],
      dictionaries: java.util.Map[Integer, Dictionary],
      tuning: Tuning,
      coverage: JoinInput.Coverage): RDD[Batch] = sources(columns, dictionaries, tuning, coverage).flatMap(_.all().asScala)

  override def sources(
      columns: java.util.List[Attribute],
      dictionaries: java.util.Map[Integer, Dictionary],
      tuning: Tuning,
      coverage: JoinInput.Coverage): RDD[BatchSource] =
    if (side.isPlain) reader.sources(stored(columns), dictionaries, tuning, coverage)
    else {
      val projection = side.projection(columns.asScala.toSeq)
      // A sample is scaled to the rows in the footers, which a filter would reduce.
      val read = if (isFiltered) JoinInput.Coverage.ALL else coverage
      reader.sources(projection.stored, projection.byStoredColumn(dictionaries), tuning, read).map(source => projection(source))
    }

  override def dictionaries(columns: java.util.List[Attribute], key: Key, tuning: Tuning): java.util.Map[Integer, Dictionary] =
    reader.dictionaries(stored(columns), key, tuning)

  override def sizesByPartition(tuning: Tuning): java.util.Optional[java.util.List[Volume]] =
    java.util.Optional.of(reader.sizesByTask(tuning))

  override def splitIds(tuning: Tuning): java.util.List[java.lang.Long] = reader.splitIds(tuning)

  override def measure(tuning: Tuning): java.util.Optional[Measurement[_]] = reader.measure(tuning)

  override def profiled(tuning: Tuning, rows: java.util.List[java.lang.Long]): Unit =
    if (isFiltered) divide(tuning, FileInput.pieces(rows, tuning))

  def divide(tuning: Tuning, pieces: java.util.List[Integer]): Unit = reader.divide(tuning, pieces)

  override def isFiltered: Boolean = !side.keepsRows

  override lazy val sampleWidth: java.util.Optional[StoredWidth] = reader.sampleWidth

  override def isComputed: Boolean = false

  override def storedBytes: Long = side.storedBytes

  private def stored(columns: java.util.List[Attribute]): java.util.List[Attribute] =
    Expressions.list(columns.asScala.toSeq.map(side.origin))
}

private object FileInput {

  /** A task is cut again if a filter has left it far more rows than the others. */
  def pieces(keptRows: java.util.List[java.lang.Long], tuning: Tuning): java.util.List[Integer] =
    ScanTasks.pieces(keptRows.asScala.map(rows => new Volume(rows.doubleValue, 0)).asJava, tuning)
}
