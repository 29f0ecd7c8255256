package io.evenjoin.spark.rows

import io.evenjoin.spark.shim.NanoTimes
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.util.DateTimeConstants.{MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_SECOND}
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types._

/**
 * Rewrites arithmetic on timestamps as arithmetic on longs, in a time zone with a fixed offset. Spark takes each value
 * through the calendar in any zone, which costs more than the rest of a window's join. A value so large that a sum
 * might overflow still goes to Spark's own expression.
 *
 * {{{
 *   t + interval,  t - u,  CAST(t AS TIMESTAMP),  CAST(t AS TIMESTAMP_NTZ),  CAST(t AS DATE),  hour(t)
 * }}}
 */
private object FixedOffsetTimes {
  private val MaxMagnitude = Long.MaxValue / 4

  /** Spark 4.1 renamed the expression that adds an interval. */
  private val Additions = Set("TimeAdd", "TimestampAddInterval")

  def in(expression: Expression): Expression = expression match {
    case zoned: TimeZoneAwareExpression if zoned.children.forall(_.isInstanceOf[LeafExpression]) =>
      arithmetic(zoned).fold(expression)(result => If(zoned.children.map(isSmall).reduce(And), Relabeled(result, zoned.dataType), zoned))
    case _ => expression.mapChildren(in)
  }

  private def arithmetic(zoned: TimeZoneAwareExpression): Option[Expression] = {
    lazy val offset = zoned.timeZoneId.map(DateTimeUtils.getZoneId(_).getRules)
      .filter(_.isFixedOffset).map(_.getOffset(java.time.Instant.EPOCH))
    def shifted(sign: Int) = offset.map(by => Add(micros(zoned.children.head), Literal(sign * by.getTotalSeconds * MICROS_PER_SECOND)))
    def isFixed(time: DataType) =
      if (time == TimestampType || NanoTimes.isInstant(time)) offset.nonEmpty else time == TimestampNTZType || NanoTimes.is(time)
    def local(time: DataType) =
      if (time == TimestampNTZType) Some(micros(zoned.children.head)) else shifted(1).filter(_ => time == TimestampType)
    (zoned, zoned.children.map(_.dataType), zoned.dataType) match {
      case (_: Cast, Seq(TimestampNTZType), TimestampType) => shifted(-1)
      case (_: Cast, Seq(TimestampType), TimestampNTZType) => shifted(1)
      case (_: Cast, Seq(time), DateType) => local(time).map(value => count(Subtract(value, timeOfDay(value)), MICROS_PER_DAY))
      case (_: Hour, Seq(time), _) => local(time).map(value => count(timeOfDay(value), MICROS_PER_HOUR))
      case (times: SubtractTimestamps, Seq(a, b), _: DayTimeIntervalType) if a == b && isFixed(a) =>
        Some(Subtract(micros(times.left), micros(times.right)))
      case (sum: BinaryExpression, Seq(time, _: DayTimeIntervalType), _) if Additions(sum.nodeName) && isFixed(time) =>
        Some(if (NanoTimes.is(time)) ofNanos("plus", time, sum.left, micros(sum.right)) else Add(micros(sum.left), micros(sum.right)))
      case _ => None
    }
  }

  private def micros(value: Expression): Expression =
    if (NanoTimes.is(value.dataType)) ofNanos("micros", LongType, value) else Relabeled(value, LongType)

  private def ofNanos(method: String, result: DataType, arguments: Expression*): Expression =
    StaticInvoke(NanoTimes.getClass, result, method, arguments, returnNullable = false)

  private def timeOfDay(micros: Expression): Expression = Pmod(micros, Literal(MICROS_PER_DAY))

  private def count(micros: Expression, unit: Long): Expression = Cast(IntegralDivide(micros, Literal(unit)), IntegerType)

  private def isSmall(value: Expression): Expression =
    And(GreaterThan(micros(value), Literal(-MaxMagnitude)), LessThan(micros(value), Literal(MaxMagnitude)))
}

/** Reinterprets a value as another type with the same physical representation, such as a timestamp as a long. */
private final case class Relabeled(child: Expression, dataType: DataType) extends UnaryExpression {
  override def eval(input: InternalRow): Any = child.eval(input)

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = defineCodeGen(context, result, identity)

  override protected def withNewChildInternal(newChild: Expression): Relabeled = copy(child = newChild)
}
