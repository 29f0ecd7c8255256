package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{BindReferences, Expression, Literal}
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.types.{DataType, DoubleType}

/**
 * A sum, an average or a moment of doubles that rounds only at its end, and so is the same in any order of its rows.
 *
 * @param function Spark's own, without its arguments. It makes the result from the state that [[PowerSums]] gives it.
 */
final case class ExactAggregate(
    function: DeclarativeAggregate,
    children: Seq[Expression],
    mutableAggBufferOffset: Int = 0,
    inputAggBufferOffset: Int = 0)
    extends TypedImperativeAggregate[PowerSums] {

  @transient private lazy val fields = function.aggBufferAttributes.map(field => PowerSums.FIELDS.get(field.name))
  @transient private lazy val lastSum = fields.map(_.lastSum).max
  @transient private lazy val result = BindReferences.bindReference(function.evaluateExpression, function.aggBufferAttributes)

  override def dataType: DataType = DoubleType

  override def nullable: Boolean = true

  override def prettyName: String = "exact_" + function.prettyName

  override protected def stringArgs: Iterator[Any] = children.iterator

  override def createAggregationBuffer(): PowerSums = new PowerSums(lastSum)

  override def update(sums: PowerSums, row: InternalRow): PowerSums = {
    val x = children.head.eval(row)
    val y = if (x == null || children.size == 1) x else children.last.eval(row)
    if (y != null) sums.add(x.asInstanceOf[Number].doubleValue, y.asInstanceOf[Number].doubleValue)
    sums
  }

  override def merge(sums: PowerSums, other: PowerSums): PowerSums = {
    sums.addAll(other)
    sums
  }

  override def eval(sums: PowerSums): Any = result.eval(InternalRow.fromSeq(fields.map(_.value.apply(sums))))

  override def serialize(sums: PowerSums): Array[Byte] = sums.toBytes

  override def deserialize(bytes: Array[Byte]): PowerSums = PowerSums.fromBytes(lastSum, bytes)

  override def withNewMutableAggBufferOffset(offset: Int): ExactAggregate = copy(mutableAggBufferOffset = offset)

  override def withNewInputAggBufferOffset(offset: Int): ExactAggregate = copy(inputAggBufferOffset = offset)

  override protected def withNewChildrenInternal(arguments: IndexedSeq[Expression]): ExactAggregate = copy(children = arguments)
}

object ExactAggregate {

  /** Whether the function's last digits depend on the order of its rows. */
  def addsDoubles(function: AggregateFunction): Boolean = function match {
    case _: Sum | _: Average | _: CentralMomentAgg | _: Covariance | _: PearsonCorrelation => function.dataType == DoubleType
    case _ => false
  }

  private[plan] def of(function: AggregateFunction): Option[ExactAggregate] = Some(function).collect {
    case exact: ExactAggregate => exact
    case sparks: DeclarativeAggregate if addsDoubles(sparks) && sparks.aggBufferAttributes.forall(field => PowerSums.FIELDS.containsKey(field.name)) =>
      ExactAggregate(sparks.mapChildren(_ => Literal(null, DoubleType)).asInstanceOf[DeclarativeAggregate], sparks.children)
  }
}
