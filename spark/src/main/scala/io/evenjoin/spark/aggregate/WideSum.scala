package io.evenjoin.spark.aggregate

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.DeclarativeAggregate
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.trees.TernaryLike
import org.apache.spark.sql.types.{DataType, LongType}

/**
 * An aggregate function: the sum of [[Int128]] values times their weights, as a struct of its
 * halves. It never throws or allocates.
 */
final case class WideSum(first: Expression, second: Expression, third: Expression)
    extends DeclarativeAggregate
    with TernaryLike[Expression] {

  private lazy val high = AttributeReference("high", LongType, nullable = false)()
  private lazy val low = AttributeReference("low", LongType, nullable = false)()

  override lazy val aggBufferAttributes: Seq[AttributeReference] = Seq(high, low)
  override lazy val initialValues: Seq[Expression] = Seq(Literal(0L), Literal(0L))
  override lazy val updateExpressions: Seq[Expression] = plus(first, second, third)
  override lazy val mergeExpressions: Seq[Expression] = plus(high.right, low.right, Literal(1L))
  override lazy val evaluateExpression: Expression = CreateStruct(aggBufferAttributes)

  override def dataType: DataType = evaluateExpression.dataType
  override def nullable: Boolean = false

  private def plus(termHigh: Expression, termLow: Expression, weight: Expression): Seq[Expression] = Seq(
    WideSum.call("highOfSum", LongType, high, low, termHigh, termLow, weight),
    Add(low, Multiply(termLow, weight, EvalMode.LEGACY), EvalMode.LEGACY))

  override protected def withNewChildrenInternal(a: Expression, b: Expression, c: Expression): WideSum =
    WideSum(a, b, c)
}

private object WideSum {
  def call(method: String, result: DataType, arguments: Expression*): Expression =
    StaticInvoke(classOf[Int128], result, method, arguments)
}
