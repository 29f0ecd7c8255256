package io.evenjoin.spark.input

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import io.evenjoin.core.batch.{Batch, Dictionary, Volume}
import io.evenjoin.core.key.Key
import io.evenjoin.core.spec.Tuning
import io.evenjoin.spark.execution.JoinInput
import io.evenjoin.spark.metrics.JoinMetrics
import io.evenjoin.spark.rerun.{FillCaches, JoinOperator, StaleBroadcasts}
import io.evenjoin.spark.rows.{Expressions, RowBatcher, RowOrder}
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.spark.shim.{Determinism, FileScans}
import io.evenjoin.spark.stage.StageRunner
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, SortAggregateExec}
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}
import org.apache.spark.sql.types.StructType

/**
 * One child of the operator, read as column batches: by our Parquet reader if it is a [[FileSide]], and otherwise
 * through Spark.
 *
 * @param droppedIfNull keys whose null rows the join drops by itself
 */
final class PlanInput(child: SparkPlan, droppedIfNull: Seq[Expression]) extends JoinInput {
  private val side = FileSide.of(child, droppedIfNull)
  private val files = side.filter(_.isPlain).map(_.scan)
  private lazy val parquet = side.flatMap(_.open())

  /** Reads the footers now, and not when they are first needed. */
  def open(): PlanInput = {
    val _ = parquet
    this
  }

  override def scan(
      columns: java.util.List[Attribute],
      dictionaries: java.util.Map[Integer, Dictionary],
      tuning: Tuning,
      coverage: JoinInput.Coverage): RDD[Batch] = parquet match {
    case Some(reader) if files.nonEmpty => reader.batches(stored(columns), dictionaries, tuning, coverage)
    case Some(reader) =>
      val projection = side.get.projection(columns.asScala.toSeq)
      // A sample is scaled to the rows in the footers, which a filter would reduce.
      val read = if (isFiltered) JoinInput.Coverage.ALL else coverage
      reader.batches(projection.stored, projection.byStoredColumn(dictionaries), tuning, read)
        .mapPartitions(batches => projection(batches.asJava).asScala)
    case None => throughSpark(if (files.isEmpty) columns else stored(columns), tuning.batchRows, coverage)
  }

  override def dictionaries(columns: java.util.List[Attribute], key: Key, tuning: Tuning): java.util.Map[Integer, Dictionary] =
    parquet.map(_.dictionaries(stored(columns), key, tuning)).getOrElse(java.util.Map.of())

  override def sizesByPartition(tuning: Tuning): java.util.Optional[java.util.List[Volume]] =
    parquet.map(_.sizesByTask(tuning)).toJava

  override def measure(tuning: Tuning, runner: StageRunner): Unit = parquet.foreach(_.measure(tuning, runner))

  override def profiled(tuning: Tuning, rows: java.util.List[java.lang.Long]): Unit = if (isFiltered) parquet.foreach(_.divide(tuning, rows))

  override def isFiltered: Boolean = side.exists(!_.keepsRows)

  override def isComputed: Boolean = files.isEmpty && parquet.isEmpty

  override def storedBytes: Long = files.map(FileScans.listedBytes).getOrElse(0L)

  /**
   * The size of the tables under this side, as far as it is known. Spark's estimates above its joins are far too high
   * to use.
   */
  def sourceBytes: Long = if (files.nonEmpty) storedBytes else {
    val tables = child.collectLeaves().flatMap(_.logicalLink).flatMap(plan => ScannedFiles.withoutStages(plan).collectLeaves())
    tables.map(_.stats.sizeInBytes).filter(_ < child.conf.defaultSizeInBytes).sum.min(Long.MaxValue / 2).toLong
  }

  /**
   * Sets the metrics of the nodes that our scan bypassed. The scan's listing has already set those
   * of its files.
   */
  def postMetrics(rows: Long): Unit = for (scan <- side.map(_.scan) if parquet.nonEmpty || files.nonEmpty) {
    val bypassed = child.collect { case node if parquet.nonEmpty || (node ne scan) => node }
    for (node <- bypassed; metric <- node.metrics.get("numOutputRows"))
      metric.set(if (node.exists(_.isInstanceOf[FilterExec])) rows else parquet.fold(rows)(_.rows))
    JoinMetrics.post(child.session.sparkContext, bypassed.flatMap(_.metrics.values).filter(_.value > 0))
  }

  private def stored(columns: java.util.List[Attribute]): java.util.List[Attribute] =
    Expressions.list(columns.asScala.toSeq.map(side.get.origin))

  private def throughSpark(columns: java.util.List[Attribute], batchRows: Int, coverage: JoinInput.Coverage): RDD[Batch] = {
    val source = child.session.withActive(files.map(pruned(_, AttributeSet(columns.asScala), coverage)).getOrElse(child))
    val input = Expressions.list(source.output)
    val fields = Expressions.list(columns.asScala.toSeq.map(Expressions.bind(_, input).asInstanceOf[BoundReference]))
    val rows =
      if (source.supportsColumnar) source.executeColumnar().flatMap(_.rowIterator.asScala) else source.execute()
    StaleBroadcasts.check(source)
    FillCaches.trustRepeatable(source)
    val ordered = if (hasFixedOrder(source, rows)) rows else rows.mapPartitions(new RowOrder(source.schema).sort)
    ordered.mapPartitions(each => new RowBatcher(fields, batchRows).batches(each.asJava).asScala)
  }

  /**
   * Spark marks a shuffle's output as unordered, but not a database's rows, nor an operator whose
   * order depends on spills.
   */
  private def hasFixedOrder(source: SparkPlan, rows: RDD[InternalRow]): Boolean =
    setsOrder(source) || Determinism.keepsOrder(rows) && !source.exists {
      case _: RowDataSourceScanExec | _: BaseAggregateExec | _: SortExec => true
      case _ => false
    }

  /**
   * Whether the order does not depend on that of the input: it is our join's, or that of sorted groups with one row
   * each.
   */
  private def setsOrder(plan: SparkPlan): Boolean = plan match {
    case _: JoinOperator | WindowGroupLimitExec(_, _, _: RowNumber, 1, _, _) => true
    case aggregate: SortAggregateExec => aggregate.requiredChildDistributionExpressions.nonEmpty
    case _: WholeStageCodegenExec | _: InputAdapter | _: ColumnarToRowExec | _: ProjectExec | _: FilterExec | _: WindowExec =>
      setsOrder(plan.children.head)
    case _ => false
  }

  /**
   * Prunes a scan to the wanted columns, in a copy with metrics of its own, as the profile reads
   * only keys. Partition and metadata columns cost nothing, and stay.
   */
  private def pruned(scan: FileSourceScanExec, wanted: AttributeSet, coverage: JoinInput.Coverage): FileSourceScanExec = {
    val (stored, free) = scan.output.splitAt(scan.requiredSchema.length)
    if (stored.forall(wanted.contains) && coverage == JoinInput.Coverage.ALL) {
      scan
    } else {
      val kept = stored.indices.filter(index => wanted.contains(stored(index)))
      scan.copy(
        output = kept.map(stored) ++ free,
        requiredSchema = StructType(kept.map(scan.requiredSchema.fields)),
        dataFilters = scan.dataFilters.filter(_.references.subsetOf(wanted)))
    }
  }
}
