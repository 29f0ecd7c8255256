package io.evenjoin.spark.rows

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._

/**
 * Whether an expression can never throw. Spark does not say which expressions can, so all but the
 * common safe ones are assumed to.
 */
object Infallible {
  def apply(expression: Expression): Boolean = isInfallibleItself(expression) && expression.children.forall(apply)

  /** Whether it is known to throw on everyday values, such as a text that is no number or a divisor of zero. */
  def refusesValues(expression: Expression): Boolean = expression.exists {
    case cast: Cast => cast.evalMode == EvalMode.ANSI && cast.child.dataType.isInstanceOf[StringType]
    case division @ (_: DivModLike | _: Pmod) => SQLConf.get.ansiEnabled && !division.children.last.foldable
    case parser: ToTimestamp => parser.failOnError && parser.left.dataType.isInstanceOf[StringType]
    case other => other.isInstanceOf[RaiseError] || other.isInstanceOf[ToNumber]
  }

  /** The same, whatever its children do. */
  def isInfallibleItself(expression: Expression): Boolean = expression match {
    case _: Attribute | _: Literal | _: GetStructField | _: UnscaledValue => true
    case _: BinaryComparison | _: In | _: InSet | _: IsNull | _: IsNotNull | _: StringPredicate => true
    case _: And | _: Or | _: Not | _: If | _: CaseWhen | _: Coalesce | _: Greatest => true
    case _: Lower | _: Upper | _: Substring | _: Length => true
    case _: GetDateField | _: GetTimeField | _: TruncInstant => true
    case cast: Cast => cannotFail(cast.child.dataType, cast.dataType)
    case _: Add | _: Subtract | _: Multiply => cannotOverflow(expression.dataType)
    case _ => false
  }

  private def cannotFail(from: DataType, to: DataType): Boolean = (from, to) match {
    case (_: NumericType, FloatType | DoubleType | StringType) => true
    case (_: NumericType, _: NumericType) => Cast.canUpCast(from, to)
    case (TimestampType | TimestampNTZType, DateType) => true
    case _ => false
  }

  /**
   * Spark widens a decimal result until any operands fit, unless that would exceed the maximum
   * precision.
   */
  private def cannotOverflow(result: DataType): Boolean = result match {
    case decimal: DecimalType => decimal.precision < DecimalType.MAX_PRECISION
    case other => other == FloatType || other == DoubleType
  }
}
