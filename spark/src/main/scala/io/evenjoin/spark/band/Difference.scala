package io.evenjoin.spark.band

import java.math.{BigDecimal => JavaDecimal}
import java.util.Locale

import io.evenjoin.spark.shim.NanoTimes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.DateTimeConstants._
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types._

/**
 * One of Spark's ways to subtract, described as the exact difference of two numbers. That holds while both operands are
 * in a safe range. Outside it, Spark's result may wrap around, be an error or be NaN, and only Spark's own expression
 * can tell.
 *
 * @param limit the greatest magnitude of a difference of safe operands
 * @param result Spark's result for an exact difference
 * @param mayWrap whether unsafe operands can give a wrong result, as opposed to an error
 * @param isFloating whether a difference is given as a double, by its bits and its sign. So are those of doubles, and
 *     of decimals that do not fit a long.
 */
final case class Difference(
    minuend: Difference.Operand,
    subtrahend: Difference.Operand,
    limit: Long,
    result: Long => Literal,
    mayWrap: Boolean,
    isFloating: Boolean = false) {

  /** Whether Spark's result is the exact difference for all operands. */
  def isAlwaysExact: Boolean = !isFloating && minuend.unsafe.isEmpty && subtrahend.unsafe.isEmpty

  /** The difference with its operands exchanged, which is its negative. */
  def negated: Difference = copy(minuend = subtrahend, subtrahend = minuend)
}

object Difference {

  /**
   * @param value the operand as the query has it
   * @param number what is subtracted for it, such as the time on the clock in the session's time zone
   * @param unsafe true for a value outside the safe range, unless its type or origin rules that out
   */
  final case class Operand(value: Expression, number: Expression, unsafe: Option[Expression])

  private val MicrosPerUnit = Map(
    "MICROSECOND" -> 1L,
    "MILLISECOND" -> MICROS_PER_MILLIS,
    "SECOND" -> MICROS_PER_SECOND,
    "MINUTE" -> MICROS_PER_MINUTE,
    "HOUR" -> MICROS_PER_HOUR,
    "DAY" -> MICROS_PER_DAY,
    "WEEK" -> 7 * MICROS_PER_DAY)

  def unapply(expression: Expression): Option[Difference] = expression match {
    case subtract: Subtract => ofNumbers(subtract)
    case DateDiff(end, start) => Some(ofIntegers(end, start, Int.MaxValue, days => Literal(days.toInt), mayWrap = true))
    case dates: SubtractDates if !dates.legacyInterval =>
      val maxDays = Long.MaxValue / MICROS_PER_DAY
      Some(ofIntegers(dates.left, dates.right, maxDays, days => Literal(days * MICROS_PER_DAY, dates.dataType), mayWrap = false))
    case times: SubtractTimestamps if !times.legacyInterval =>
      ofTimestamps(times.left, times.right, times.timeZoneId, Literal(_, times.dataType))
    case units: TimestampDiff =>
      MicrosPerUnit.get(units.unit.toUpperCase(Locale.ROOT)).flatMap { unit =>
        ofTimestamps(units.endTimestamp, units.startTimestamp, units.timeZoneId, micros => Literal(micros / unit))
      }
    case _ => None
  }

  /** The double that stands for a difference of doubles; see `result`. */
  private[band] def asDouble(signedBits: Long): Double =
    Math.copySign(java.lang.Double.longBitsToDouble(signedBits.abs), signedBits.toDouble)

  private def ofNumbers(subtract: Subtract): Option[Difference] = {
    val (a, b, wraps) = (subtract.left, subtract.right, subtract.evalMode != EvalMode.ANSI)
    Some((subtract.dataType, a.dataType, b.dataType)).collect {
      case (IntegerType, _, _) => ofIntegers(a, b, Int.MaxValue, number => Literal(number.toInt), wraps)
      case (LongType, _, _) => ofIntegers(a, b, Long.MaxValue, Literal(_), wraps)
      case (DoubleType, _, _) =>
        def operand(value: Expression) = Operand(value, value, unlessSmall(value)(GreaterThan(Abs(value), Literal(Double.MaxValue))))
        val limit = java.lang.Double.doubleToLongBits(Double.PositiveInfinity)
        Difference(operand(a), operand(b), limit, bits => Literal(asDouble(bits)), mayWrap = true, isFloating = true)
      case (result: DecimalType, x: DecimalType, y: DecimalType) if x.precision.max(y.precision) <= Decimal.MAX_LONG_DIGITS && x.scale == y.scale =>
        def operand(value: Expression) = Operand(value, value, None)
        val limit = 2 * BigInt(10).pow(x.precision.max(y.precision)).toLong
        Difference(operand(a), operand(b), limit, unscaled => decimal(JavaDecimal.valueOf(unscaled, result.scale), result), mayWrap = false)
      case (result: DecimalType, _: DecimalType, _: DecimalType) => ofWideDecimals(a, b, result)
    }
  }

  /** Spark gives the result a digit more than its operands have, unless that would be more than 38. */
  private def ofWideDecimals(a: Expression, b: Expression, result: DecimalType): Difference = {
    def wholeDigits(kind: DataType) = kind.asInstanceOf[DecimalType].precision - kind.asInstanceOf[DecimalType].scale
    val mayOverflow = Seq(a, b).exists(value => wholeDigits(value.dataType) >= wholeDigits(result))
    val range = Math.pow(10, wholeDigits(result).toDouble)
    def unsafe(number: Expression) = Or(LessThan(number, Literal(-0.03 * range)), GreaterThan(number, Literal(0.95 * range)))
    def operand(value: Expression) = Operand(value, value, Some(unsafe(Cast(value, DoubleType))).filter(_ => mayOverflow))
    val limit = java.lang.Double.doubleToLongBits(0.99 * range)
    Difference(operand(a), operand(b), limit, bits => decimal(new JavaDecimal(asDouble(bits)), result), mayWrap = false, isFloating = true)
  }

  private def decimal(value: JavaDecimal, kind: DecimalType): Literal = Literal(Decimal(value, kind.precision, kind.scale), kind)

  private def ofIntegers(a: Expression, b: Expression, limit: Long, result: Long => Literal, mayWrap: Boolean): Difference = {
    def operand(value: Expression) = Operand(value, value, unlessSmall(value)(outsideSafeRange(value, limit)))
    Difference(operand(a), operand(b), limit, result, mayWrap)
  }

  /**
   * Spark subtracts timestamps as local times, so an hour may be missing or counted twice where the clocks change. With
   * a fixed offset, it fails only on timestamps that are 292,000 years apart, and we compute those exactly.
   */
  private def ofTimestamps(a: Expression, b: Expression, zone: Option[String], result: Long => Literal): Option[Difference] = {
    // Spark leaves out the nanoseconds.
    def inMicros(value: Expression) =
      if (!NanoTimes.is(value.dataType)) value
      else Cast(value, if (NanoTimes.isInstant(value.dataType)) TimestampType else TimestampNTZType, zone)
    val kind = inMicros(a).dataType
    val clocksChange = kind == TimestampType && !zone.exists(DateTimeUtils.getZoneId(_).getRules.isFixedOffset)
    def operand(value: Expression) =
      if (clocksChange) Operand(value, Cast(inMicros(value), TimestampNTZType, zone), Some(outsideSafeRange(inMicros(value), Long.MaxValue)))
      else Operand(value, inMicros(value), None)
    Some(Difference(operand(a), operand(b), Long.MaxValue, result, mayWrap = false))
      .filter(_ => kind == inMicros(b).dataType && (kind == TimestampType || kind == TimestampNTZType))
  }

  /**
   * The safe range is as wide as the limit. Most of it is positive, so that an int holds the seconds since 1970 until
   * 2035.
   */
  private def outsideSafeRange(value: Expression, limit: Long): Expression = {
    val number = Inequality.asLong(value)
    Or(LessThan(number, Literal(-limit / 32)), GreaterThan(number, Literal(limit - limit / 32 - 1)))
  }

  private def unlessSmall(value: Expression)(unsafe: Expression): Option[Expression] = if (isSmall(value)) None else Some(unsafe)

  /** Whether two such values are too small for their difference to overflow their type. */
  private def isSmall(value: Expression): Boolean = value match {
    case _: UnixTime | _: UnixSeconds | _: UnixMillis => true
    case cast: Cast =>
      (cast.child.dataType, cast.dataType) match {
        case (TimestampType, LongType | DoubleType) | (TimestampType | TimestampNTZType, DateType) => true
        case (ByteType | ShortType, _: NumericType) | (IntegerType, LongType) | (IntegerType | LongType, DoubleType) => true
        case _ => false
      }
    case _ => false
  }
}
