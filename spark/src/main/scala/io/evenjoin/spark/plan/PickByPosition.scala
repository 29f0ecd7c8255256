package io.evenjoin.spark.plan

import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.types.{BooleanType, DataType, LongType}

/**
 * A `first`, `last`, `min_by` or `max_by` beside an [[ExactAggregate]], whose wide state spills where Spark's own would not.
 * Spark merges a group's spilled states in any order, so this one keeps the position of its row, and breaks ties by that.
 *
 * @param rank a row is picked only if this is not null
 */
final case class PickByPosition(override val prettyName: String, value: Expression, rank: Expression) extends DeclarativeAggregate {
  override def children: Seq[Expression] = Seq(value, rank)

  override def dataType: DataType = value.dataType

  override def nullable: Boolean = true

  override protected def stringArgs: Iterator[Any] = children.iterator

  override lazy val aggBufferAttributes: Seq[AttributeReference] =
    Seq(AttributeReference("value", dataType)(), AttributeReference("rank", rank.dataType)(), AttributeReference("position", LongType)())

  override lazy val initialValues: Seq[Expression] = aggBufferAttributes.map(field => Literal(null, field.dataType))

  override lazy val updateExpressions: Seq[Expression] = after(Seq(value, rank, RisingPosition()), isLater = Literal.TrueLiteral)

  override lazy val mergeExpressions: Seq[Expression] =
    after(inputAggBufferAttributes, isLater = GreaterThan(inputAggBufferAttributes.last, aggBufferAttributes.last))

  override lazy val evaluateExpression: Expression = aggBufferAttributes.head

  /** The state once it has met another. Only `first` keeps the earlier of two rows that tie. */
  private def after(other: Seq[Expression], isLater: Expression): Seq[Expression] = {
    val (ownRank, otherRank) = (aggBufferAttributes(1), other(1))
    val (high, low) = if (prettyName == "min_by") (ownRank, otherRank) else (otherRank, ownRank)
    val winsTies = if (prettyName == "first") Not(isLater) else isLater
    val wins = And(IsNotNull(otherRank), Or(IsNull(ownRank), If(winsTies, GreaterThanOrEqual(high, low), GreaterThan(high, low))))
    other.zip(aggBufferAttributes).map { case (offered, kept) => If(wins, offered, kept) }
  }

  override protected def withNewChildrenInternal(arguments: IndexedSeq[Expression]): PickByPosition = copy(value = arguments(0), rank = arguments(1))
}

private object PickByPosition {

  /** Beside `DISTINCT` or a state that is an object, Spark's own pick does not follow the order of the rows. */
  def besideExactSums(aggregate: Seq[Expression]): PartialFunction[Expression, Expression] = {
    val calls = aggregate.flatMap(_.collect { case call: AggregateExpression => call })
    val isNeeded = calls.exists(_.aggregateFunction.isInstanceOf[ExactAggregate]) &&
      !calls.exists(call => call.isDistinct || call.aggregateFunction.isInstanceOf[TypedImperativeAggregate[_]])
    if (!isNeeded) PartialFunction.empty else {
      case first: First if first.deterministic => PickByPosition("first", first.child, equalRank(first.child, first.ignoreNulls))
      case last: Last if last.deterministic => PickByPosition("last", last.child, equalRank(last.child, last.ignoreNulls))
      case best: MaxMinBy if best.deterministic => PickByPosition(best.prettyName, best.valueExpr, best.orderingExpr)
    }
  }

  private def equalRank(value: Expression, ignoresNulls: Boolean): Expression =
    if (ignoresNulls) If(IsNull(value), Literal(null, BooleanType), Literal.TrueLiteral) else Literal.TrueLiteral
}

/** Rises with each evaluation, and from task to task. `monotonically_increasing_id` would make the query count as random. */
final case class RisingPosition() extends LeafExpression with CodegenFallback {
  private var evaluations: Long = 0

  override def dataType: DataType = LongType

  override def nullable: Boolean = false

  override def eval(row: InternalRow): Any = {
    evaluations += 1
    (TaskContext.getPartitionId().toLong << 40) + evaluations
  }
}
