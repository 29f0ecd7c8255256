package io.evenjoin.spark.input

import scala.jdk.CollectionConverters._

import io.evenjoin.core.batch.{Batch, Dictionary, Volume}
import io.evenjoin.core.key.Key
import io.evenjoin.core.spec.Tuning
import io.evenjoin.spark.execution.side.JoinInput
import io.evenjoin.spark.rerun.{FillCaches, JoinOperator, StaleBroadcasts}
import io.evenjoin.spark.rows.{Expressions, RowBatcher, RowOrder}
import io.evenjoin.spark.shim.Determinism
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, SortAggregateExec}
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}
import org.apache.spark.sql.types.StructType

/** A side whose rows Spark's operators compute, or a plain scan of files that need Spark's reader. */
private final class SparkInput(child: SparkPlan, plainScan: Option[FileSide]) extends JoinInput {

  override def scan(
      columns: java.util.List[Attribute],
      dictionaries: java.util.Map[Integer, Dictionary],
      tuning: Tuning,
      coverage: JoinInput.Coverage): RDD[Batch] = {
    val wanted = columns.asScala.toSeq.map(column => plainScan.fold(column)(_.origin(column)))
    val source = child.session.withActive(plainScan.map(side => pruned(side.scan, AttributeSet(wanted), coverage)).getOrElse(child))
    val input = Expressions.list(source.output)
    val fields = Expressions.list(wanted.map(Expressions.bind(_, input).asInstanceOf[BoundReference]))
    val (rows, batchRows) = (SparkInput.rowsOf(source), tuning.batchRows)
    val ordered = if (hasFixedOrder(source, rows)) rows else rows.mapPartitions(new RowOrder(source.schema).sort)
    ordered.mapPartitions(each => new RowBatcher(fields, batchRows).batches(each.asJava).asScala)
  }

  override def dictionaries(columns: java.util.List[Attribute], key: Key, tuning: Tuning): java.util.Map[Integer, Dictionary] =
    java.util.Map.of()

  override def sizesByPartition(tuning: Tuning): java.util.Optional[java.util.List[Volume]] = java.util.Optional.empty()

  override def isComputed: Boolean = plainScan.isEmpty

  override def storedBytes: Long = plainScan.fold(0L)(_.storedBytes)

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

private[spark] object SparkInput {

  /** Executes a plan, and checks what Spark has computed for it so far. */
  def rowsOf(source: SparkPlan): RDD[InternalRow] = {
    val rows =
      if (source.supportsColumnar) source.executeColumnar().flatMap(_.rowIterator.asScala) else source.execute()
    StaleBroadcasts.check(source)
    FillCaches.trustRepeatable(source)
    rows
  }
}
