package io.evenjoin.spark.plan

import java.util.concurrent.atomic.AtomicReference
import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet, LeafExpression, SortOrder}
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, RepartitionByExpression, UnaryNode}
import org.apache.spark.sql.types.{DataType, IntegerType}
import scala.collection.mutable

/**
 * One use of a result that a shuffle stores for all its uses. Each has a copy of the plan, so that other rules see its tables,
 * and Spark normally reuses one shuffle for all copies. Where it does not, all still read the shuffle of the first to run.
 *
 * @param order the one that the rows had in each partition before the shuffle. The optimizer would drop a sort of ours under a join.
 */
final case class ComputedOnce(result: ComputedOnce.Result, order: Seq[SortOrder], child: LogicalPlan) extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override lazy val references: AttributeSet = child.outputSet

  override def maxRows: Option[Long] = child.maxRows

  override protected def stringArgs: Iterator[Any] = Iterator.empty

  override protected def withNewChildInternal(newChild: LogicalPlan): ComputedOnce = copy(child = newChild)
}

object ComputedOnce {
  final class Result extends Serializable {
    @transient private val rows: AtomicReference[RDD[InternalRow]] = new AtomicReference

    private[spark] def orElse(own: => RDD[InternalRow]): RDD[InternalRow] = {
      if (rows.get == null) rows.compareAndSet(null, own): Unit
      rows.get
    }
  }

  def of(result: Result, order: Seq[SortOrder], rows: LogicalPlan): ComputedOnce =
    ComputedOnce(result, order, RepartitionByExpression(Seq(OwnPartition()), rows, None))

  /** The same query, which has forgotten the results of its earlier plans. */
  def anewIn(query: LogicalPlan): LogicalPlan = {
    val results = mutable.Map.empty[Result, Result]
    query.transformUpWithSubqueries { case use: ComputedOnce => use.copy(result = results.getOrElseUpdate(use.result, new Result)) }
  }
}

/** The key that keeps a task's rows together and in their order. `spark_partition_id` would make the query count as random. */
final case class OwnPartition() extends LeafExpression with CodegenFallback {
  override def dataType: DataType = IntegerType

  override def nullable: Boolean = false

  override def eval(row: InternalRow): Any = TaskContext.getPartitionId()
}
