package io.evenjoin.spark.aggregate

import io.evenjoin.spark.aggregate.Measure._
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Average, Count, DeclarativeAggregate, Max, Min, Sum}
import org.apache.spark.sql.types._

/**
 * One of Spark's aggregates, from measures. They rebuild the buffer that Spark would have ended with, and the function
 * evaluates that itself; so its types, its nulls, its rounding and its errors are Spark's own.
 */
private final class FinalProjection private (function: DeclarativeAggregate, argument: Expression, kinds: Seq[Kind]) {
  val measures: Seq[Measure] = kinds.map(Measure(_, argument))

  def apply(stateOf: Measure => Seq[Expression]): Expression = {
    val buffer = AttributeMap(function.aggBufferAttributes.zip(bufferFrom(measures.map(stateOf))))
    function.evaluateExpression.transformUp { case field: Attribute => buffer(field) }
  }

  private def bufferFrom(states: Seq[Seq[Expression]]): Seq[Expression] = (function, kinds.head) match {
    case (sum: Sum, ExactSum) =>
      val isEmpty = IsNull(states.head.last)
      val value = if (sum.dataType == LongType) long(states.head, sum.evalContext.evalMode) else decimal(states.head)
      // Only some sums have a field for being empty, and the others are null then.
      Seq(If(isEmpty, Literal(null, value.dataType), value), isEmpty)
    case (_: Average, ExactSum) => decimal(states.head) +: states.last
    case _ => states.flatten
  }

  private def long(state: Seq[Expression], mode: EvalMode.Value): Expression = {
    val overflow = Add(Literal(Long.MaxValue), If(IsNull(state.last), Literal(0L), Literal(1L)), mode)
    if (mode == EvalMode.LEGACY) state(1) else If(WideSum.call("isLong", BooleanType, state: _*), state(1), overflow)
  }

  /** Null if it overflows, as in Spark's buffer. */
  private def decimal(state: Seq[Expression]): Expression = {
    val sumType = function.aggBufferAttributes.head.dataType.asInstanceOf[DecimalType]
    val rough = Coalesce(Seq(state.last, Literal(0.0)))
    WideSum.call("toDecimal", sumType, state(0), state(1), rough, Literal(sumType.precision), Literal(sumType.scale))
  }
}

private object FinalProjection {
  def of(aggregate: AggregateExpression): Option[FinalProjection] = aggregate.aggregateFunction match {
    case function: DeclarativeAggregate if !aggregate.isDistinct && function.children.length == 1 =>
      val value = function.children.head
      val argument = aggregate.filter.fold(value)(If(_, value, Literal(null, value.dataType)))
      kindsFor(function, value.dataType).map(new FinalProjection(function, argument, _))
    case _ => None
  }

  private def kindsFor(function: DeclarativeAggregate, input: DataType): Option[Seq[Kind]] =
    Some((function, input)).collect {
      case (_: Count, _) => Seq(Present)
      case (_: Min, _) => Seq(Minimum)
      case (_: Max, _) => Seq(Maximum)
      case (_: Sum, FloatType | DoubleType) => Seq(RealSum)
      case (_: Sum, _: NumericType) => Seq(ExactSum)
      case (_: Average, _: DecimalType) => Seq(ExactSum, Present)
      case (_: Average, _: NumericType) => Seq(RealSum, Present)
    }
}
