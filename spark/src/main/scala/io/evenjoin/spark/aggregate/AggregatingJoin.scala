package io.evenjoin.spark.aggregate

import io.evenjoin.core.aggregate.{AggregateCall, PartialAggregate}
import io.evenjoin.core.batch.{Both, Side}
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.core.spec.{JoinType, Packing}
import io.evenjoin.spark.operator.{EvenJoinExec, OrderInsensitive, Repeatability}
import io.evenjoin.spark.rows.{Expressions, ValueEncoding}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{BinaryNode, LogicalPlan}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy, UnaryExecNode}
import org.apache.spark.sql.types.{DataType, NullType}

/**
 * A join whose rows leave the operator summed up by group, as a [[PartialAggregate]] says.
 *
 * @param groups those of the left side first
 * @param output a column for each of the fold's
 */
final case class AggregatingJoin(
    joinType: JoinType,
    condition: Expression,
    groups: Seq[Attribute],
    totals: Seq[TotalOf],
    narrow: Side,
    output: Seq[Attribute],
    left: LogicalPlan,
    right: LogicalPlan)
    extends BinaryNode with OrderInsensitive {

  override def producedAttributes: AttributeSet = outputSet

  override protected def withNewChildrenInternal(newLeft: LogicalPlan, newRight: LogicalPlan): AggregatingJoin =
    copy(left = newLeft, right = newRight)
}

/** A [[AggregateCall]] as an expression, so that Spark's rules see its column. */
final case class TotalOf(kind: AggregateCall.Kind, child: Expression) extends UnaryExpression with Unevaluable {
  def isReal: Boolean = ValueEncoding.of(child.dataType) == ValueEncoding.DOUBLE

  override def dataType: DataType = NullType
  override def toString: String = s"$kind($child)"
  override protected def withNewChildInternal(newChild: Expression): TotalOf = copy(child = newChild)
}

object AggregatingJoinStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case AggregatingJoin(joinType, condition, groups, totals, narrow, output, left, right) =>
      val roundedSums = Repeatability.roundedSums(plan.children, condition)
      val operator = EvenJoinExec(joinType, condition, planLater(left), planLater(right), roundedSums)
      Seq(EvenJoinAggregateExec(groups, totals, narrow, output, operator))
    case _ => Nil
  }
}

/** Runs the [[EvenJoinExec]] under it, and takes its pieces in place of its rows. */
final case class EvenJoinAggregateExec(
    groups: Seq[Attribute],
    totals: Seq[TotalOf],
    narrow: Side,
    output: Seq[Attribute],
    child: SparkPlan)
    extends UnaryExecNode {

  override def producedAttributes: AttributeSet = outputSet

  override protected def stringArgs: Iterator[Any] = Iterator(groups, totals)

  override protected def doExecute(): RDD[InternalRow] = operator.whenReady {
    operator.newRun(Packing.AGGREGATED, JoinProgress.NONE).aggregated(fold, Expressions.list(output), operator.show)
  }

  private def operator = child.asInstanceOf[EvenJoinExec]

  private def fold: PartialAggregate = {
    val columns = groups.map(operator.locate)
    new PartialAggregate(
      Both.of(side => Expressions.list(columns.filter(_.side == side).map(column => Int.box(column.index)))),
      Expressions.list(totals.map(total => new AggregateCall(total.kind, operator.locate(total.references.head), total.isReal))),
      narrow)
  }

  override protected def withNewChildInternal(newChild: SparkPlan): EvenJoinAggregateExec = copy(child = newChild)
}
