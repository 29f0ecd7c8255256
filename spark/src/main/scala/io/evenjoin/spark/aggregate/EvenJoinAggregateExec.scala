package io.evenjoin.spark.aggregate

import io.evenjoin.core.aggregate.{AggregateCall, PartialAggregate}
import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.spec.Packing
import io.evenjoin.spark.operator.{EvenJoinExec, Memoized}
import io.evenjoin.spark.rerun.FailedOperators
import io.evenjoin.spark.rows.{Expressions, ValueEncoding}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.types.{DataType, NullType}

/**
 * Runs the [[EvenJoinExec]] under it with a partial aggregate, which consumes its tiles without
 * expanding them.
 *
 * @param groups the grouping columns, those of the left side first
 * @param singleGroupSide a side on which all the rows of one key are in one group
 * @param output the groups, the row count, and three buffer columns for each call
 */
final case class EvenJoinAggregateExec(
    groups: Seq[Attribute],
    calls: Seq[OperatorAggregate],
    singleGroupSide: Side,
    output: Seq[Attribute],
    child: SparkPlan)
    extends UnaryExecNode {

  override def producedAttributes: AttributeSet = outputSet

  override protected def stringArgs: Iterator[Any] = Iterator(groups, calls)

  override protected def doExecute(): RDD[InternalRow] = FailedOperators.addOnFailure(this)(rows.value)

  @transient private lazy val rows = new Memoized[RDD[InternalRow]](operator.whenReady {
    operator.runForSpark(Packing.AGGREGATED)(_.aggregated(partialAggregate, Expressions.list(output), operator.postMetrics))
  })

  private def operator = child.asInstanceOf[EvenJoinExec]

  private def partialAggregate: PartialAggregate = {
    val columns = groups.map(operator.locate)
    new PartialAggregate(
      Both.of(side => Expressions.list(columns.filter(_.side == side).map(column => Int.box(column.index)))),
      Expressions.list(calls.map(call => new AggregateCall(call.kind, operator.locate(call.references.head), call.isReal))),
      singleGroupSide)
  }

  override protected def withNewChildInternal(newChild: SparkPlan): EvenJoinAggregateExec = copy(child = newChild)
}

/** An [[AggregateCall]] as an expression, so that Spark's plan sees its column. */
final case class OperatorAggregate(kind: AggregateCall.Kind, child: Expression) extends UnaryExpression with Unevaluable {
  def isReal: Boolean = ValueEncoding.of(child.dataType) == ValueEncoding.DOUBLE

  override def dataType: DataType = NullType
  override def toString: String = s"$kind($child)"
  override protected def withNewChildInternal(newChild: Expression): OperatorAggregate = copy(child = newChild)
}
