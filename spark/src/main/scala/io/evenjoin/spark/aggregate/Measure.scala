package io.evenjoin.spark.aggregate

import io.evenjoin.core.aggregate.AggregateCall
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{Max, Min, Sum}
import org.apache.spark.sql.types.{Decimal, DecimalType, DoubleType, LongType}

/** Something about a set of rows that follows from the same about its parts, and from how often each part occurs. */
private final case class Measure(kind: Measure.Kind, argument: Expression) {
  def ofOneRow: Seq[Expression] = kind.ofValue(argument)
  def map(change: Expression => Expression): Measure = copy(argument = change(argument))
}

/**
 * A side is measured before it is known which of its rows the join keeps. So no measure may fail on a value, and
 * overflow is judged only at the end, by [[FinalProjection]].
 */
private object Measure {
  val Rows: Measure = Measure(Present, Literal(1))

  /** @param folded the same in the operator */
  sealed abstract class Kind(val folded: AggregateCall.Kind) extends Serializable {

    /** The state of a single row. */
    def ofValue(value: Expression): Seq[Expression]

    /** The state of a part, from the columns of a [[AggregateCall]]. */
    def ofFolded(count: Expression, value: Expression, high: Expression): Seq[Expression] = Seq(value)

    /** The aggregates that give the state of many parts. */
    def total(state: Seq[Expression], weight: Expression): Seq[Expression]
  }

  /** How many values are not null. A count beyond 2^63 is an error in every mode, where Spark's own might wrap. */
  case object Present extends Kind(AggregateCall.Kind.COUNT) {
    override def ofValue(value: Expression): Seq[Expression] = Seq(If(IsNull(value), Literal(0L), Literal(1L)))

    override def ofFolded(count: Expression, value: Expression, high: Expression): Seq[Expression] = Seq(count)

    override def total(state: Seq[Expression], weight: Expression): Seq[Expression] = {
      val count = Sum(Multiply(state.head, weight, EvalMode.ANSI), NumericEvalContext(EvalMode.ANSI))
      Seq(Coalesce(Seq(count.toAggregateExpression(), Literal(0L))))
    }
  }

  /** The sum in floating point, or null if there is no value. */
  case object RealSum extends Kind(AggregateCall.Kind.REAL_SUM) {
    override def ofValue(value: Expression): Seq[Expression] = Seq(Cast(value, DoubleType))

    override def total(state: Seq[Expression], weight: Expression): Seq[Expression] =
      Seq(new Sum(Multiply(state.head, Cast(weight, DoubleType))).toAggregateExpression())
  }

  /** The sum of integers or of decimals' digits: the halves of an [[Int128]], and the same as a [[RealSum]]. */
  case object ExactSum extends Kind(AggregateCall.Kind.EXACT_SUM) {
    override def ofValue(value: Expression): Seq[Expression] = value.dataType match {
      case decimal: DecimalType if decimal.precision > Decimal.MAX_LONG_DIGITS =>
        ofHalves(WideSum.call("high", LongType, value), WideSum.call("low", LongType, value))
      case narrow =>
        val digits = if (narrow.isInstanceOf[DecimalType]) UnscaledValue(value) else Cast(value, LongType)
        state(ShiftRight(digits, Literal(63)), digits, Cast(digits, DoubleType))
    }

    override def ofFolded(count: Expression, value: Expression, high: Expression): Seq[Expression] =
      ofHalves(If(IsNull(value), Literal(null, LongType), high), value)

    override def total(state: Seq[Expression], weight: Expression): Seq[Expression] = {
      val sum = WideSum(state(0), state(1), weight).toAggregateExpression()
      Seq(GetStructField(sum, 0), GetStructField(sum, 1)) ++ RealSum.total(state.drop(2), weight)
    }

    private def ofHalves(high: Expression, low: Expression): Seq[Expression] =
      state(high, low, Multiply(Cast(high, DoubleType), Literal(math.pow(2, 64))))

    private def state(high: Expression, low: Expression, rough: Expression): Seq[Expression] =
      Seq(high, low).map(half => Coalesce(Seq(half, Literal(0L)))) :+ rough
  }

  case object Minimum extends Kind(AggregateCall.Kind.MINIMUM) {
    override def ofValue(value: Expression): Seq[Expression] = Seq(value)
    override def total(state: Seq[Expression], weight: Expression): Seq[Expression] =
      Seq(Min(state.head).toAggregateExpression())
  }

  case object Maximum extends Kind(AggregateCall.Kind.MAXIMUM) {
    override def ofValue(value: Expression): Seq[Expression] = Seq(value)
    override def total(state: Seq[Expression], weight: Expression): Seq[Expression] =
      Seq(Max(state.head).toAggregateExpression())
  }
}
