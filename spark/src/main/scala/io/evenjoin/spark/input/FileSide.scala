package io.evenjoin.spark.input

import scala.jdk.OptionConverters._

import io.evenjoin.spark.nested.LeafColumns
import io.evenjoin.spark.projection.ScanProjection
import io.evenjoin.spark.scan.ParquetScan
import io.evenjoin.spark.shim.FileScans
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution._

/** A side that is a file scan under filters and projections, which we can evaluate on our own reader's batches. */
private[spark] final class FileSide private (val scan: FileSourceScanExec, pipeline: SidePipeline) {

  /** In the order in which they are evaluated. */
  def conjuncts: Seq[Expression] = pipeline.conjuncts

  /** Whether its rows are the scan's, so that their number is known from the footers. */
  def keepsRows: Boolean = conjuncts.isEmpty

  /** Whether its columns are the scan's too. */
  def isPlain: Boolean = pipeline.isPlain

  /** The size of its files, if that is the side's size, and otherwise zero. */
  def storedBytes: Long = if (isPlain) FileScans.listedBytes(scan) else 0L

  /** Reads the footers. Empty if the files need Spark's reader. */
  def open(): Option[ParquetScan] = {
    pipeline.awaitSubqueries()
    scan.dataFilters.foreach(Subqueries.await)
    val reader = (if (keepsRows) ParquetScan.of(scan) else ParquetScan.pruned(scan)).toScala
    if (pipeline.computesText) reader.foreach(_.expectSlowRows())
    reader
  }

  /** The same side on an open reader. It reads a struct's field as that leaf, and has the leaves as further columns. */
  def on(reader: ParquetScan): FileSide = {
    val leaves = LeafColumns.of(scan.output)(reader.leavesOf)
    val own = pipeline.values.toSeq.map { case (column, value) => column -> leaves.readingLeaves(value) }
    val further = leaves.parts.values.flatten.map(leaf => leaf -> (leaf: Expression))
    new FileSide(scan, pipeline.copy(conjuncts = conjuncts.map(leaves.readingLeaves), values = AttributeMap(own ++ further)))
  }

  /** The filter and projection that turn the scan's batches into these columns of the side. */
  def projection(columns: Seq[Attribute]): ScanProjection = pipeline.projection(columns)

  /** The scan's own column behind one that may have been renamed. A computed one stays as it is. */
  def origin(column: Attribute): Attribute = pipeline.origin(column)
}

private[spark] object FileSide {

  /** @param droppedIfNull keys whose null rows the join drops by itself */
  def of(side: SparkPlan, droppedIfNull: Seq[Expression]): Option[FileSide] =
    SidePipeline.of(side, droppedIfNull)(_.isInstanceOf[FileSourceScanExec])
      .map(pipeline => new FileSide(pipeline.source.asInstanceOf[FileSourceScanExec], pipeline))
}
