package io.evenjoin.spark.evidence

import java.util.concurrent.{Callable, Executors, TimeUnit}
import scala.collection.compat._
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.collection.Searching._
import scala.util.Using

import io.evenjoin.core.key.Key
import io.evenjoin.spark.rows.{Expressions, RowView}
import io.evenjoin.spark.scan.ParquetScan
import io.evenjoin.storage.scan.{Footer, InputFile, InputParquetFile, RowRange, ScanColumn, SplitReader}
import io.evenjoin.storage.store.DaemonThreads
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{LocalRelation, LogicalPlan, Range}
import org.apache.spark.sql.execution.datasources.{FileStatusWithMetadata, HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat

/**
 * A table of which the driver can read any rows by itself. A Spark job would wait for executors, even for `EXPLAIN`,
 * and would cost more than the reading does.
 *
 * @param version equal for two tables only if they have the same rows
 * @param columns those of the rows that it reads
 */
private abstract class SampledTable(val version: Any, val columns: Seq[Attribute]) {
  import SampledTable._

  protected def open(): Rows

  /**
   * Reads at most about two million rows, and keeps one row at random out of every few. Throws if the table cannot be
   * read, or if that takes too long.
   *
   * @param newHasher makes a function for one thread, which is empty for a row that the side's filters reject
   */
  final def sample(newHasher: () => InternalRow => Option[SampledKeys.Row]): SampledKeys = {
    val rows = open()
    val slices = (rows.readable / KeptRows + 1).min(SampledKeys.MaxSlices).toInt
    val maxRead = (ReadBytes / rows.bytesPerRow).toLong.max(1).min(ReadRows)
    val positions = (0 until slices).map { slice =>
      def start(slice: Int) = (BigInt(rows.readable) * slice / slices).toLong
      (start(slice), (start(slice + 1) - start(slice)).min(maxRead).toInt)
    }
    val hashed = inParallel(positions) { case (from, read) =>
      val (hash, kept) = (newHasher(), Seq.newBuilder[SampledKeys.Row])
      rows.visit(from, from + read, picked(from, read), hash(_).foreach(kept += _))
      kept.result()
    }
    val keptRows = positions.map(_._2.min(KeptRows)).sum.max(1).toDouble
    SampledKeys.of(hashed, positions.map(_._2).sum / keptRows, rows.all / keptRows)
  }
}

private object SampledTable {

  /** The most rows and bytes to read of each slice, and the most rows to keep. */
  private val ReadRows = 1L << 16
  private val ReadBytes = 2 << 20
  private val KeptRows = 2048

  private val Threads = 8
  private val TimeoutSeconds = 5L

  /**
   * @param readable how many rows [[visit]] can reach
   * @param all the estimated rows of the whole table
   */
  abstract class Rows(val readable: Long, val all: Double, val bytesPerRow: Double = 1) {

    /** Calls `each` for the rows at the given ascending positions, which lie in `[from, to)`. */
    def visit(from: Long, to: Long, positions: Seq[Long], each: InternalRow => Unit): Unit
  }

  /** @param partitionFilters those of a table of files, which select its files */
  def of(leaf: LogicalPlan, wanted: AttributeSet, partitionFilters: Seq[Expression]): Option[SampledTable] = leaf match {
    case range: Range =>
      val version = (range.start, range.end, range.step)
      Some(inMemory(range, version, range.numElements.toLong, row => InternalRow(range.start + row * range.step)))
    case local: LocalRelation =>
      lazy val rows = local.data.toIndexedSeq
      Some(inMemory(local, new Object, local.data.length, row => rows(row.toInt)))
    case table: LogicalRelation =>
      Some(table.relation).collect { case files: HadoopFsRelation if files.fileFormat.isInstanceOf[ParquetFileFormat] =>
        parquet(files, table.output.filter(wanted.contains), partitionFilters)
      }
    case _ => None
  }

  private def inMemory(leaf: LogicalPlan, version: Any, count: Long, row: Long => InternalRow) = new SampledTable(version, leaf.output) {
    override protected def open(): Rows = new Rows(count, count.toDouble) {
      override def visit(from: Long, to: Long, positions: Seq[Long], each: InternalRow => Unit): Unit = positions.foreach(row.andThen(each))
    }
  }

  private def parquet(table: HadoopFsRelation, wanted: Seq[Attribute], partitionFilters: Seq[Expression]): SampledTable = {
    val files = table.location.listFiles(partitionFilters, Nil)
      .flatMap(partition => partition.files.filter(_.getLen > 0).map(Listed(_, partition.values)))
      .sortBy(_.status.getPath.toUri)
    val version = files.foldLeft(0L) { case (hash, Listed(file, _)) =>
      Seq[Long](file.getPath.hashCode, file.getLen, file.getModificationTime).foldLeft(hash)((all, part) => Key.mix(all + part))
    }
    val stored = wanted.filterNot(column => table.partitionSchema.names.contains(column.name))
    val fromFolders = table.partitionSchema.map { field =>
      wanted.find(_.name == field.name).getOrElse(AttributeReference(field.name, field.dataType)())
    }
    new SampledTable(version, stored ++ fromFolders) {
      override protected def open(): Rows = openParquet(table, files, stored)
    }
  }

  private final case class Listed(status: FileStatusWithMetadata, partitionValues: InternalRow) {
    def input = new InputFile(status.getPath.toUri, status.getLen)
  }

  /**
   * Reads the footers of as many files as there are slices. The other files are taken to have as many rows for their
   * bytes.
   */
  private def openParquet(table: HadoopFsRelation, files: Seq[Listed], stored: Seq[Attribute]): Rows = {
    val hadoop = table.sparkSession.sessionState.newHadoopConfWithOptions(table.options)
    val scanned: Seq[ScanColumn] = stored.map(column => ParquetScan.columnOf(column).get)
    val opened = evenlyByBytes(files)
    val (rows, bytes) = inParallel(opened) { file =>
      InputParquetFile.inspect(file.input, hadoop, (footer: Footer) => {
        // A table format may store a column under another name, and it would then seem to be all null.
        val (rows, bytes) = (footer.rowGroupRows.sum, stored.map(column => footer.rowGroupBytes(Seq(column.name).asJava).sum))
        Option.when(scanned.forall(footer.canRead) && (rows == 0 || !bytes.contains(0L)))((rows, bytes.sum)).toJava
      }).get
    }.unzip
    val starts = rows.scanLeft(0L)(_ + _)
    val share = opened.map(_.status.getLen).sum.toDouble / files.map(_.status.getLen).sum
    new Rows(starts.last, if (files.isEmpty) 0 else starts.last / share, (bytes.sum + 1.0) / (starts.last + 1)) {
      override def visit(from: Long, to: Long, positions: Seq[Long], each: InternalRow => Unit): Unit = {
        val (view, wanted) = (new RowView(Expressions.list(stored), _ => true), positions.iterator.buffered)
        for (file <- opened.indices if starts(file) < to && starts(file + 1) > from) {
          var first = from.max(starts(file))
          val range = new RowRange(opened(file).input, rows(file), first - starts(file), to.min(starts(file + 1)) - starts(file))
          Using.resource(new SplitReader(Seq(range).asJava, scanned.asJava, new SplitReader.Limits(4096, ReadBytes), hadoop)) {
            _.asScala.foreach { batch =>
              while (wanted.hasNext && wanted.head < first + batch.rows)
                each(new JoinedRow(view.at(batch, (wanted.next() - first).toInt), opened(file).partitionValues))
              first += batch.rows
            }
          }
        }
      }
    }
  }

  private def evenlyByBytes(files: Seq[Listed]): IndexedSeq[Listed] = {
    val all = files.toIndexedSeq
    val ends = all.scanLeft(0L)(_ + _.status.getLen).tail
    if (all.length <= SampledKeys.MaxSlices) all
    else {
      val sliceBytes = ends.last / SampledKeys.MaxSlices
      (0 until SampledKeys.MaxSlices).map(slice => ends.search(sliceBytes * slice + 1).insertionPoint).distinct.map(all)
    }
  }

  /**
   * One position at random out of every few, the same each time. A fixed step could fall in with a period of the keys.
   */
  private def picked(from: Long, read: Int): Seq[Long] = {
    val kept = read.min(KeptRows)
    (0 until kept).map { index =>
      val (first, end) = (from + index.toLong * read / kept, from + (index + 1L) * read / kept)
      first + Math.floorMod(Key.mix(first), end - first)
    }
  }

  private def inParallel[A, B](items: Seq[A])(work: A => B): Seq[B] = {
    val threads = Executors.newFixedThreadPool(Threads, DaemonThreads.named("evenjoin-sample"))
    val tasks = items.map(item => (() => work(item)): Callable[B])
    try threads.invokeAll(tasks.asJava, TimeoutSeconds, TimeUnit.SECONDS).asScala.map(_.get).toSeq
    finally threads.shutdownNow()
  }
}
