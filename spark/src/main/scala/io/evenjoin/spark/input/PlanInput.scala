package io.evenjoin.spark.input

import io.evenjoin.core.batch.{Batch, BatchSource, Dictionary, Volume}
import io.evenjoin.core.key.Key
import io.evenjoin.core.spec.Tuning
import io.evenjoin.core.stream.StoredWidth
import io.evenjoin.spark.execution.side.{JoinInput, Measurement}
import io.evenjoin.spark.metrics.JoinMetrics
import io.evenjoin.spark.nested.LeafColumns
import io.evenjoin.spark.plan.WholeStatements
import io.evenjoin.spark.scan.{Footers, ScannedFiles}
import io.evenjoin.spark.shim.FileScans
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution._

/**
 * One child of the operator, read as column batches. It becomes a [[FileInput]], a [[UnionInput]], a [[JoinOutputInput]] or a
 * [[SparkInput]] when it is first used, since only the footers tell whether our reader can take the files.
 *
 * @param droppedIfNull keys whose null rows the join drops by itself
 */
final class PlanInput(child: SparkPlan, droppedIfNull: Seq[Expression]) extends JoinInput {
  private val side = FileSide.of(child, droppedIfNull)
  private val plainScan = side.filter(_.isPlain)
  private lazy val parquet = for (files <- side; reader <- files.open()) yield new FileInput(files.on(reader), reader)
  private lazy val chained: Option[JoinInput] =
    if (side.nonEmpty || !WholeStatements.chains(child.conf)) None
    else UnionInput.open(child, droppedIfNull).orElse[JoinInput](JoinOutputInput.of(child, droppedIfNull))
  private lazy val chosen: JoinInput = parquet.orElse(chained).getOrElse(new SparkInput(child, plainScan))

  /** Reads the footers now, and not when they are first needed. */
  def open(): PlanInput = {
    val _ = chosen
    this
  }

  /** Whether [[open]] would run a stage of footers, and wait for nothing else. */
  def hasManyFiles: Boolean =
    side.exists(files => child.subqueriesAll.isEmpty && Footers.areReadByWorkers(child.session.sparkContext, child.conf, FileScans.listedFiles(files.scan)))

  /** Those of its nested columns whose leaves can be scanned in their place. It reads the footers. */
  private[spark] def leaves: LeafColumns = parquet.fold(LeafColumns.Empty)(files => LeafColumns.of(child.output)(files.leavesOf))

  override def scan(
      columns: java.util.List[Attribute],
      dictionaries: java.util.Map[Integer, Dictionary],
      tuning: Tuning,
      coverage: JoinInput.Coverage): RDD[Batch] = chosen.scan(columns, dictionaries, tuning, coverage)

  override def sources(
      columns: java.util.List[Attribute],
      dictionaries: java.util.Map[Integer, Dictionary],
      tuning: Tuning,
      coverage: JoinInput.Coverage): RDD[BatchSource] = chosen.sources(columns, dictionaries, tuning, coverage)

  override def dictionaries(columns: java.util.List[Attribute], key: Key, tuning: Tuning): java.util.Map[Integer, Dictionary] =
    chosen.dictionaries(columns, key, tuning)

  override def sizesByPartition(tuning: Tuning): java.util.Optional[java.util.List[Volume]] = chosen.sizesByPartition(tuning)

  override def sampleWidth: java.util.Optional[StoredWidth] = chosen.sampleWidth

  override def rowBytes: java.util.OptionalDouble = chosen.rowBytes

  override def splitIds(tuning: Tuning): java.util.List[java.lang.Long] = chosen.splitIds(tuning)

  override def measure(tuning: Tuning): java.util.Optional[Measurement[_]] = chosen.measure(tuning)

  override def profiled(tuning: Tuning, rows: java.util.List[java.lang.Long]): Unit = chosen.profiled(tuning, rows)

  override def isFiltered: Boolean = side.exists(!_.keepsRows) || chained.exists(_.isFiltered)

  override def readsShuffle: Boolean = chained.exists(_.readsShuffle)

  override def isComputed: Boolean = plainScan.isEmpty && chosen.isComputed

  override def storedBytes: Long = side.fold(chained.fold(0L)(_.storedBytes))(_.storedBytes)

  /**
   * The size of the tables under this side, as far as it is known. Spark's estimates above its joins are far too high
   * to use.
   */
  def sourceBytes: Long = if (plainScan.nonEmpty) storedBytes else {
    val tables = child.collectLeaves().flatMap(_.logicalLink).flatMap(plan => ScannedFiles.withoutStages(plan).collectLeaves())
    tables.map(_.stats.sizeInBytes).filter(_ < child.conf.defaultSizeInBytes).sum.min(Long.MaxValue / 2).toLong
  }

  /**
   * Sets the metrics of the nodes that our scan bypassed. The scan's listing has already set those
   * of its files.
   */
  def postMetrics(rows: Long): Unit = for (scan <- side.map(_.scan) if parquet.nonEmpty || plainScan.nonEmpty) {
    val bypassed = child.collect { case node if parquet.nonEmpty || (node ne scan) => node }
    for (node <- bypassed; metric <- node.metrics.get("numOutputRows"))
      metric.set(if (node.exists(_.isInstanceOf[FilterExec])) rows else parquet.fold(rows)(_.storedRows))
    JoinMetrics.post(child.session.sparkContext, bypassed.flatMap(_.metrics.values).filter(_.value > 0))
  }
}
