package io.evenjoin.spark.aggregate

import io.evenjoin.core.aggregate.AggregateCall
import io.evenjoin.spark.shim.SinceSpark41
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{Max, Min, Sum}
import org.apache.spark.sql.types.{Decimal, DecimalType, DoubleType, LongType}

/**
 * A count, sum, minimum or maximum. These are distributive: the result for a set of rows follows
 * from the aggregation buffers of its subsets, and from how many times each subset occurs.
 */
private final case class BasicAggregate(kind: BasicAggregate.Kind, argument: Expression) {
  def initialBuffer: Seq[Expression] = kind.ofValue(argument)
  def map(change: Expression => Expression): BasicAggregate = copy(argument = change(argument))
}

/**
 * A side is aggregated before it is known which of its rows the join keeps. So no basic aggregate
 * may fail on a value, and overflow is detected only at the end, by [[FinalProjection]].
 */
private object BasicAggregate {
  val Rows: BasicAggregate = BasicAggregate(NonNullCount, Literal(1))

  /** An aggregate function. `inOperator` is the same function in the join operator. */
  sealed abstract class Kind(val inOperator: AggregateCall.Kind) extends Serializable {

    /** The aggregation buffer of a single row. */
    def ofValue(value: Expression): Seq[Expression]

    /** The aggregation buffer, from the output columns of an [[AggregateCall]]. */
    def ofOperator(count: Expression, value: Expression, high: Expression): Seq[Expression] = Seq(value)

    /** The aggregate expressions that merge buffers, each of which counts `weight` times. */
    def merge(buffer: Seq[Expression], weight: Expression): Seq[Expression]
  }

  /**
   * The number of non-null values. A count beyond 2^63 is an error in every mode, where Spark's own
   * might wrap.
   */
  case object NonNullCount extends Kind(AggregateCall.Kind.COUNT) {
    override def ofValue(value: Expression): Seq[Expression] = Seq(If(IsNull(value), Literal(0L), Literal(1L)))

    override def ofOperator(count: Expression, value: Expression, high: Expression): Seq[Expression] = Seq(count)

    override def merge(buffer: Seq[Expression], weight: Expression): Seq[Expression] = {
      val count = SinceSpark41.ansiSum(Multiply(buffer.head, weight, EvalMode.ANSI))
      Seq(Coalesce(Seq(count.toAggregateExpression(), Literal(0L))))
    }
  }

  /** The sum in floating point, or null if there is no value. */
  case object DoubleSum extends Kind(AggregateCall.Kind.REAL_SUM) {
    override def ofValue(value: Expression): Seq[Expression] = Seq(Cast(value, DoubleType))

    override def merge(buffer: Seq[Expression], weight: Expression): Seq[Expression] =
      Seq(new Sum(Multiply(buffer.head, Cast(weight, DoubleType))).toAggregateExpression())
  }

  /**
   * The sum of integers or unscaled decimals. Its buffer is the halves of an [[Int128]], and a
   * [[DoubleSum]] that detects overflow.
   */
  case object ExactSum extends Kind(AggregateCall.Kind.EXACT_SUM) {
    override def ofValue(value: Expression): Seq[Expression] = value.dataType match {
      case decimal: DecimalType if decimal.precision > Decimal.MAX_LONG_DIGITS =>
        ofHalves(WideSum.call("high", LongType, value), WideSum.call("low", LongType, value))
      case small =>
        val digits = if (small.isInstanceOf[DecimalType]) UnscaledValue(value) else Cast(value, LongType)
        withDoubleSum(ShiftRight(digits, Literal(63)), digits, Cast(digits, DoubleType))
    }

    override def ofOperator(count: Expression, value: Expression, high: Expression): Seq[Expression] =
      ofHalves(If(IsNull(value), Literal(null, LongType), high), value)

    override def merge(buffer: Seq[Expression], weight: Expression): Seq[Expression] = {
      val sum = WideSum(buffer(0), buffer(1), weight).toAggregateExpression()
      Seq(GetStructField(sum, 0), GetStructField(sum, 1)) ++ DoubleSum.merge(buffer.drop(2), weight)
    }

    private def ofHalves(high: Expression, low: Expression): Seq[Expression] =
      withDoubleSum(high, low, Multiply(Cast(high, DoubleType), Literal(math.pow(2, 64))))

    private def withDoubleSum(high: Expression, low: Expression, approximate: Expression): Seq[Expression] =
      Seq(high, low).map(half => Coalesce(Seq(half, Literal(0L)))) :+ approximate
  }

  case object Minimum extends Kind(AggregateCall.Kind.MINIMUM) {
    override def ofValue(value: Expression): Seq[Expression] = Seq(value)
    override def merge(buffer: Seq[Expression], weight: Expression): Seq[Expression] =
      Seq(Min(buffer.head).toAggregateExpression())
  }

  case object Maximum extends Kind(AggregateCall.Kind.MAXIMUM) {
    override def ofValue(value: Expression): Seq[Expression] = Seq(value)
    override def merge(buffer: Seq[Expression], weight: Expression): Seq[Expression] =
      Seq(Max(buffer.head).toAggregateExpression())
  }
}
