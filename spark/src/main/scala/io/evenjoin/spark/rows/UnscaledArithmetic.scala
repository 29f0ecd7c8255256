package io.evenjoin.spark.rows

import org.apache.spark.sql.catalyst.expressions.{
  Add, Attribute, BinaryArithmetic, Cast, Coalesce, Expression, Literal, MakeDecimal, Multiply, Subtract, UnscaledValue}
import org.apache.spark.sql.types.{Decimal, DecimalType}

/**
 * Rewrites sums, differences and products of short decimals as those of their unscaled values, as Spark itself does for
 * `SUM`. Its decimal operators go through `BigDecimal`, or allocate an object for each value.
 *
 * {{{
 *   cost * 1.1  -->  make_decimal(unscaled(cost) * 11, 12, 5)
 * }}}
 *
 * Only a result of up to 18 digits is rewritten. Spark gives it a type that holds any operands' result, so nothing is
 * rounded and nothing overflows.
 */
private object UnscaledArithmetic {

  /** The expression's value as a column holds it. If that is a rewritten decimal, it is left unscaled. */
  def stored(expression: Expression): Expression =
    expression.transformUp { case each: BinaryArithmetic => rewrite(each).getOrElse(each) } match {
      case made: MakeDecimal if expression.isInstanceOf[BinaryArithmetic] => made.child
      case other => other
    }

  private def rewrite(arithmetic: BinaryArithmetic): Option[Expression] =
    (arithmetic.dataType, arithmetic.left.dataType, arithmetic.right.dataType) match {
      case (result: DecimalType, left: DecimalType, right: DecimalType)
          if result.precision <= Decimal.MAX_LONG_DIGITS && left.scale >= 0 && right.scale >= 0 =>
        val scales = arithmetic match {
          case _: Add | _: Subtract if result.scale == left.scale.max(right.scale) => Some((result.scale, result.scale))
          case _: Multiply if result.scale == left.scale + right.scale => Some((left.scale, right.scale))
          case _ => None
        }
        for {
          (leftScale, rightScale) <- scales
          first <- unscaled(arithmetic.left)
          second <- unscaled(arithmetic.right)
          operands = Seq(shifted(first, leftScale - left.scale), shifted(second, rightScale - right.scale))
        } yield MakeDecimal(arithmetic.withNewChildren(operands), result.precision, result.scale)
      case _ => None
    }

  /** None for an expression whose value may have another scale than its type. */
  private def unscaled(decimal: Expression): Option[Expression] = (decimal, decimal.dataType) match {
    case (Literal(value: Decimal, _), kind: DecimalType) =>
      Some(Literal(value.toJavaBigDecimal.setScale(kind.scale).unscaledValue.longValueExact))
    case (made: MakeDecimal, _) if made.child.isInstanceOf[BinaryArithmetic] => Some(made.child)
    case (first: Coalesce, _) => Some(first.children.flatMap(unscaled(_))).filter(_.size == first.children.size).map(Coalesce(_))
    case (cast: Cast, kind) if cast.child.dataType != kind => Some(UnscaledValue(cast))
    case (column: Attribute, _) => Some(UnscaledValue(column))
    case _ => None
  }

  private def shifted(value: Expression, digits: Int) = if (digits == 0) value else Multiply(value, Literal(BigInt(10).pow(digits).toLong))
}
