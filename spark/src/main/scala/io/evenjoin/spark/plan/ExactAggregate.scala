package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{AttributeReference, BindReferences, Expression, Literal}
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.types.{DataType, DoubleType, LongType, StructField, StructType}

/**
 * A sum, an average or a moment of doubles that rounds only at its end, and so is the same in any order of its rows.
 * Its state has a fixed width, as that of Spark's own has. So Spark chooses the same operator for it, and a `first` beside it
 * gets its rows in the same order.
 *
 * @param function Spark's own, without its arguments. It makes the result from the state that [[PowerSums]] gives it.
 */
final case class ExactAggregate(
    function: DeclarativeAggregate,
    children: Seq[Expression],
    mutableAggBufferOffset: Int = 0,
    inputAggBufferOffset: Int = 0)
    extends ImperativeAggregate {

  /** Spark's average divides a sum that has been rounded, or has overflowed. */
  @transient private lazy val formula =
    if (function.isInstanceOf[Average]) AttributeReference("avg", DoubleType)() else function.evaluateExpression
  @transient private lazy val state = formula.references.toSeq
  @transient private lazy val fields = state.map(field => PowerSums.FIELDS.get(field.name))
  @transient private lazy val result = BindReferences.bindReference(formula, state)
  @transient private lazy val sums: PowerSums = sumsAt(mutableAggBufferOffset)
  @transient private lazy val partialSums: PowerSums = sumsAt(inputAggBufferOffset)

  /** x, and then y if there is one. */
  @transient private lazy val variables: Seq[Expression] = if (ExactAggregate.isRegression(function)) children.reverse else children

  private[plan] def sparks: AggregateFunction = function.withNewChildren(children).asInstanceOf[AggregateFunction]

  override def dataType: DataType = DoubleType

  override def nullable: Boolean = true

  override def prettyName: String = "exact_" + function.prettyName

  override protected def stringArgs: Iterator[Any] = children.iterator

  override val aggBufferAttributes: Seq[AttributeReference] = Vector.fill(sums.width)(AttributeReference("digit", LongType, nullable = false)())

  override val inputAggBufferAttributes: Seq[AttributeReference] = aggBufferAttributes.map(_.newInstance())

  override def aggBufferSchema: StructType = StructType(aggBufferAttributes.map(digit => StructField(digit.name, LongType, nullable = false)))

  override def initialize(buffer: InternalRow): Unit = (0 until sums.width).foreach(digit => buffer.setLong(mutableAggBufferOffset + digit, 0))

  override def update(buffer: InternalRow, row: InternalRow): Unit = {
    val x = variables.head.eval(row)
    val y = if (x == null) null else if (children.size == 1) 0.0 else variables.last.eval(row)
    if (y != null) sums.add(buffer, x.asInstanceOf[Number].doubleValue, y.asInstanceOf[Number].doubleValue)
  }

  override def merge(buffer: InternalRow, partial: InternalRow): Unit = sums.addAll(buffer, partialSums, partial)

  override def eval(buffer: InternalRow): Any = result.eval(InternalRow.fromSeq(fields.map(_.value.apply(sums, buffer))))

  private def sumsAt(start: Int): PowerSums = new PowerSums(start, children.size, fields.map(_.lastSum).max)

  override def withNewMutableAggBufferOffset(offset: Int): ExactAggregate = copy(mutableAggBufferOffset = offset)

  override def withNewInputAggBufferOffset(offset: Int): ExactAggregate = copy(inputAggBufferOffset = offset)

  override protected def withNewChildrenInternal(arguments: IndexedSeq[Expression]): ExactAggregate = copy(children = arguments)
}

object ExactAggregate {

  /** Whether the function's last digits depend on the order of its rows. */
  def addsDoubles(function: AggregateFunction): Boolean = function match {
    case _: Sum | _: Average | _: CentralMomentAgg | _: Covariance | _: PearsonCorrelation => function.dataType == DoubleType
    case _ => isRegression(function)
  }

  private[plan] def of(function: AggregateFunction): Option[ExactAggregate] = Some(function).collect {
    case exact: ExactAggregate => exact
    case sparks: DeclarativeAggregate if addsDoubles(sparks) && sparks.aggBufferAttributes.forall(field => PowerSums.FIELDS.containsKey(field.name)) =>
      ExactAggregate(sparks.mapChildren(_ => Literal(null, DoubleType)).asInstanceOf[DeclarativeAggregate], sparks.children)
  }

  /** These take y first. */
  private def isRegression(function: AggregateFunction): Boolean = function.isInstanceOf[RegrSlope] || function.isInstanceOf[RegrIntercept]
}
