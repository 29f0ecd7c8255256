package io.evenjoin.spark.band

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types._

import scala.annotation.tailrec
import scala.util.Try

/**
 * The exact differences that pass a comparison with a constant. We do not solve for them, but have Spark evaluate its
 * own expression, so its casts and its rounding need nothing from us. That finds the range by bisection, provided that
 * the truth changes at most once on each side of zero.
 *
 * {{{
 *   abs(l.t - r.t) / 60 < 2        -limit ......... -119 ... 0 ... 119 ......... limit
 *                                  false            true   true   true           false
 * }}}
 *
 * @param least none if the range has no lower end; likewise `greatest`
 * @param isSolid whether every difference in the range passes
 */
private final case class PassingRange(difference: Difference, least: Option[Long], greatest: Option[Long], isSolid: Boolean) {
  def negated: PassingRange = PassingRange(difference.negated, greatest.map(-_), least.map(-_), isSolid)
}

private object PassingRange {
  def of(comparison: Expression): Option[PassingRange] = comparison match {
    case Ordered(a, b, _) if a.foldable != b.foldable =>
      differenceIn(withoutRounding(if (a.foldable) b else a)).flatMap { case (node, difference) =>
        def passes(exact: Long) = comparison.transformDown { case found if found eq node => difference.result(exact) }.eval() == true
        Try(search(difference, passes)).toOption.flatten
      }
    case _ => None
  }

  private def search(difference: Difference, passes: Long => Boolean): Option[PassingRange] = {
    @tailrec
    def lastPassing(passing: Long, failing: Long): Long = {
      val middle = passing + (failing - passing) / 2
      if (middle == passing) passing else if (passes(middle)) lastPassing(middle, failing) else lastPassing(passing, middle)
    }
    def ends(limit: Long): Seq[Long] = (passes(0), passes(limit)) match {
      case (true, true) => Seq(0, limit)
      case (true, false) => Seq(0, lastPassing(0, limit))
      case (false, true) => Seq(lastPassing(limit, 0), limit)
      case (false, false) => Nil
    }
    val (negative, positive) = (ends(-difference.limit), ends(difference.limit))
    Some(negative ++ positive).filter(_.nonEmpty).map { all =>
      val isSolid = passes(0) || negative.isEmpty || positive.isEmpty
      PassingRange(difference, Some(all.min).filter(_ > -difference.limit), Some(all.max).filter(_ < difference.limit), isSolid)
    }
  }

  /**
   * Strips an outermost `floor` or `ceil`. They are allowed nowhere else, because they may give `Long.MinValue`, whose
   * `abs` overflows.
   */
  private def withoutRounding(value: Expression): Expression = value match {
    case _: Floor | _: Ceil => value.children.head
    case _ => value
  }

  /**
   * Finds a difference under functions that never overflow on one, keep or flip its sign, and are monotone on each side
   * of zero.
   */
  @tailrec
  private def differenceIn(value: Expression): Option[(Expression, Difference)] = value match {
    case Difference(difference) => Some((value, difference))
    case _: Abs | _: UnaryMinus => differenceIn(value.children.head)
    case cast: Cast if isMonotone(cast.child.dataType, cast.dataType) => differenceIn(cast.child)
    case IntegralDivide(dividend, divisor, _) if isFactor(divisor) => differenceIn(dividend)
    case scaled @ (_: Divide | _: Multiply) if hasRoom(scaled.dataType) && isFactor(scaled.children(1)) =>
      differenceIn(scaled.children.head)
    case _ => None
  }

  private def isMonotone(from: DataType, to: DataType): Boolean = (from, to) match {
    case (_: NumericType, DoubleType) | (_: DayTimeIntervalType, LongType | _: DayTimeIntervalType) => true
    case (_: NumericType, _: NumericType) => Cast.canUpCast(from, to)
    case _ => false
  }

  private def hasRoom(result: DataType): Boolean = result match {
    case decimal: DecimalType => decimal.precision < DecimalType.MAX_PRECISION
    case other => other == DoubleType
  }

  /** Whether it is a finite constant other than zero. `div` takes intervals too. */
  private def isFactor(factor: Expression): Boolean = factor match {
    case Literal(micros: Long, _: DayTimeIntervalType) => micros != 0
    case Literal(value, _: NumericType) if value != null =>
      val number = Cast(factor, DoubleType).eval().asInstanceOf[Double]
      number != 0 && java.lang.Double.isFinite(number)
    case _ => false
  }
}
